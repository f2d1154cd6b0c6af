/* Python bindings of the TLS sessions and of signature checks. tls.pyi documents the arguments. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "tls_transfers.h"

#define BINDING(name) static PyObject* name(PyObject* module, PyObject* arguments)
#define WITHOUT_GIL(...) Py_BEGIN_ALLOW_THREADS __VA_ARGS__; Py_END_ALLOW_THREADS

typedef struct {
  Transfer transfer;
  Py_buffer view; /* view.obj is set while the pool owns the session. */
} Handle;

static BIO_METHOD* bio_method;

static const char* get_reason(unsigned long error) {
  const char* reason = ERR_reason_error_string(error);
  return reason ? reason : "failed";
}

static PyObject* raise_setup_error(void) {
  PyErr_Format(PyExc_OSError, "TLS: %s", get_reason(ERR_get_error()));
  ERR_clear_error();
  return NULL;
}

static void free_context(PyObject* capsule) {
  SSL_CTX_free(PyCapsule_GetPointer(capsule, "context"));
}

static void free_session(PyObject* capsule) {
  Handle* handle = PyCapsule_GetPointer(capsule, "session");
  SSL_free(handle->transfer.session.ssl);
  free(handle->transfer.session.output);
  OPENSSL_clear_free(handle, sizeof *handle);
}

/* The converter of PyArg_ParseTuple for a session that no transfer uses. */
static int parse_session(PyObject* capsule, Session** session) {
  Handle* handle = PyCapsule_GetPointer(capsule, "session");
  if (!handle) return 0;
  *session = &handle->transfer.session;
  if (handle->view.obj) PyErr_SetString(PyExc_ValueError, "the session has an unfinished transfer");
  return !handle->view.obj;
}

/* Both ends are ours. With P-384, a handshake of OpenSSL 3.0 takes several times as long.
   The library that is loaded may lack ML-KEM (before 3.5), whichever headers the build had. */
static int set_key_exchange_groups(SSL_CTX* context) {
  if (SSL_CTX_set1_groups_list(context, "X25519MLKEM768:X25519")) return 1;
  ERR_clear_error();
  return SSL_CTX_set1_groups_list(context, "X25519");
}

BINDING(create_context) {
  int verifies_peer, checks_revocations = 0;
  const char *ca_path = NULL, *certificate_path, *key_path;
  if (!PyArg_ParseTuple(arguments, "p|(yyy)p", &verifies_peer, &ca_path, &certificate_path,
                        &key_path, &checks_revocations))
    return NULL;
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  if (!context) return raise_setup_error();
  /* Without resumption, every handshake checks the certificate or the key. */
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_verify(context, verifies_peer ? SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT : 0,
                     NULL);
  SSL_CTX_set_msg_callback(context, count_record);
  SSL_CTX_set_read_ahead(context, 1);
  int is_ready = SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                 SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                 set_key_exchange_groups(context) && SSL_CTX_set_num_tickets(context, 0);
  if (ca_path) {
    int flags = X509_V_FLAG_X509_STRICT | (checks_revocations ? X509_V_FLAG_CRL_CHECK : 0);
    is_ready = is_ready && X509_STORE_set_flags(SSL_CTX_get_cert_store(context), flags) &&
               SSL_CTX_load_verify_locations(context, ca_path, NULL) &&
               SSL_CTX_use_certificate_chain_file(context, certificate_path) &&
               SSL_CTX_use_PrivateKey_file(context, key_path, SSL_FILETYPE_PEM);
  } else {
    SSL_CTX_set_psk_client_callback(context, copy_identity_and_key);
    SSL_CTX_set_psk_server_callback(context, copy_key);
    SSL_CTX_set_default_read_buffer_len(context, 4 * RECORD_SIZE + 1024);
  }
  PyObject* capsule = is_ready ? PyCapsule_New(context, "context", free_context) : NULL;
  if (!capsule) SSL_CTX_free(context);
  return is_ready ? capsule : raise_setup_error();
}

BINDING(create_session) {
  PyObject* context_capsule;
  int descriptor, is_client;
  const char *server_name, *key;
  Py_ssize_t key_size;
  long max_records_per_key;
  if (!PyArg_ParseTuple(arguments, "Oipsy#l", &context_capsule, &descriptor, &is_client,
                        &server_name, &key, &key_size, &max_records_per_key))
    return NULL;
  SSL_CTX* context = PyCapsule_GetPointer(context_capsule, "context");
  if (!context) return NULL;
  int expected_size = SSL_CTX_get0_certificate(context) ? 0 : KEY_SIZE;
  if (key_size != expected_size)
    return PyErr_Format(PyExc_ValueError, "key has %zd bytes, not %d", key_size, expected_size);
  Handle* handle = OPENSSL_zalloc(sizeof *handle);
  if (!handle) return PyErr_NoMemory();
  PyObject* capsule = PyCapsule_New(handle, "session", free_session);
  if (!capsule) {
    OPENSSL_free(handle);
    return NULL;
  }
  Session* session = &handle->transfer.session;
  session->descriptor = descriptor, session->max_records_per_key = max_records_per_key;
  memcpy(session->key, key, key_size);
  SSL* ssl = session->ssl = SSL_new(context);
  BIO* bio = NULL;
  if (!ssl || !SSL_set_app_data(ssl, session) ||
      (*server_name && !SSL_set1_host(ssl, server_name)) || !(bio = BIO_new(bio_method))) {
    Py_DECREF(capsule);
    return raise_setup_error();
  }
  BIO_set_data(bio, session);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl, bio, bio);
  (is_client ? SSL_set_connect_state : SSL_set_accept_state)(ssl);
  return capsule;
}

BINDING(advance_handshake) {
  Session* session;
  if (!PyArg_ParseTuple(arguments, "O&", parse_session, &session)) return NULL;
  int status;
  WITHOUT_GIL(status = run_handshake(session));
  int uses_key = !SSL_CTX_get0_certificate(SSL_get_SSL_CTX(session->ssl));
  if (!status && uses_key && !SSL_session_reused(session->ssl)) status = EACCES;
  return PyLong_FromLong(status);
}

BINDING(get_failure) {
  Session* session;
  if (!PyArg_ParseTuple(arguments, "O&", parse_session, &session)) return NULL;
  long result = SSL_get_verify_mode(session->ssl) ? SSL_get_verify_result(session->ssl) : 0;
  return Py_BuildValue("ss", get_reason(session->error),
                       result ? X509_verify_cert_error_string(result) : "");
}

BINDING(get_peer_certificate) {
  Session* session;
  if (!PyArg_ParseTuple(arguments, "O&", parse_session, &session)) return NULL;
  X509* certificate = SSL_get_peer_certificate(session->ssl);
  unsigned char* data = NULL;
  int size = certificate ? i2d_X509(certificate, &data) : 0;
  PyObject* result = size > 0 ? PyBytes_FromStringAndSize((char*)data, size) : raise_setup_error();
  OPENSSL_free(data);
  X509_free(certificate);
  return result;
}

BINDING(export_key) {
  Session* session;
  const char* label;
  if (!PyArg_ParseTuple(arguments, "O&s", parse_session, &session, &label)) return NULL;
  unsigned char key[KEY_SIZE];
  if (!SSL_is_init_finished(session->ssl) ||
      SSL_export_keying_material(session->ssl, key, KEY_SIZE, label, strlen(label), NULL, 0, 0) < 1)
    return raise_setup_error();
  return PyBytes_FromStringAndSize((char*)key, KEY_SIZE);
}

/* A few records on a non-blocking socket take less time than a handoff of the GIL. */
#define RUN_RECORDS(releases_gil, ...) \
  if (releases_gil) {                  \
    WITHOUT_GIL(__VA_ARGS__);          \
  } else {                             \
    __VA_ARGS__;                       \
  }

BINDING(receive_records) {
  Session* session;
  Py_buffer view;
  int is_blocking, status;
  if (!PyArg_ParseTuple(arguments, "O&w*p", parse_session, &session, &view, &is_blocking))
    return NULL;
  long size = 0, wire_size = session->received_bytes, record_count = session->received_records;
  RUN_RECORDS(is_blocking, do status = decrypt_records(session, view.buf, view.len, &size, view.len);
              while (is_blocking && status == EINTR));
  PyBuffer_Release(&view);
  return Py_BuildValue("illl", status, size, session->received_bytes - wire_size,
                       session->received_records - record_count);
}

BINDING(send_records) {
  Session* session;
  Py_buffer view;
  int is_blocking, status;
  if (!PyArg_ParseTuple(arguments, "O&y*p", parse_session, &session, &view, &is_blocking))
    return NULL;
  long size = 0;
  RUN_RECORDS(is_blocking, status = encrypt_records(session, view.buf, view.len, &size));
  PyBuffer_Release(&view);
  return Py_BuildValue("il", status, size);
}

BINDING(start_transfer) {
  PyObject *capsule, *buffer;
  int is_send, starts_here, epoll_descriptor, completion_descriptor;
  Session* session;
  if (!PyArg_ParseTuple(arguments, "OOppii", &capsule, &buffer, &is_send, &starts_here,
                        &epoll_descriptor, &completion_descriptor) ||
      !parse_session(capsule, &session))
    return NULL;
  Handle* handle = (Handle*)session;
  Transfer* transfer = &handle->transfer;
  if (PyObject_GetBuffer(buffer, &handle->view, is_send ? PyBUF_SIMPLE : PyBUF_WRITABLE))
    return NULL;
  transfer->data = handle->view.buf, transfer->size = handle->view.len, transfer->offset = 0;
  transfer->first_record = session->received_records, transfer->is_send = is_send;
  transfer->completion_descriptor = completion_descriptor;
  int status = EINTR; /* A receiver must not wait at first, since OpenSSL may have read ahead. */
  if (starts_here) {
    WITHOUT_GIL(status = advance_transfer(transfer));
  }
  if (!continue_transfer(epoll_descriptor, transfer, status)) {
    PyBuffer_Release(&handle->view);
    return PyLong_FromLong(transfer->status);
  }
  Py_INCREF(capsule); /* Without finish_transfer, the session and the buffer are never freed. */
  Py_RETURN_NONE;
}

BINDING(finish_transfer) {
  PyObject* capsule;
  if (!PyArg_ParseTuple(arguments, "O", &capsule)) return NULL;
  Handle* handle = PyCapsule_GetPointer(capsule, "session");
  if (!handle) return NULL;
  if (!handle->view.obj) return PyErr_Format(PyExc_ValueError, "the session has no transfer");
  PyBuffer_Release(&handle->view);
  Py_DECREF(capsule);
  return PyLong_FromLong(handle->transfer.status);
}

BINDING(serve_transfers) {
  int epoll_descriptor, stop_descriptor;
  if (!PyArg_ParseTuple(arguments, "ii", &epoll_descriptor, &stop_descriptor)) return NULL;
  struct epoll_event event = {EPOLLIN, {.ptr = NULL}};
  if (epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, stop_descriptor, &event) && errno != EEXIST)
    return PyErr_SetFromErrno(PyExc_OSError);
  WITHOUT_GIL(serve_events(epoll_descriptor));
  Py_RETURN_NONE;
}

typedef struct {
  const unsigned char *key, *signature, *message;
  Py_ssize_t key_size, signature_size, message_size;
} Statement;

/* Returns 1 if the signature is valid, 0 if not, and -1 without memory. */
static int verify_statement(const Statement* item) {
  if (item->key_size != 32) return 0;
  EVP_PKEY* key = EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, NULL, item->key, item->key_size);
  EVP_MD_CTX* context = EVP_MD_CTX_new();
  int result = -1;
  if (key && context && EVP_DigestVerifyInit(context, NULL, NULL, NULL, key) == 1)
    result = EVP_DigestVerify(context, item->signature, item->signature_size, item->message,
                              item->message_size) == 1;
  EVP_MD_CTX_free(context);
  EVP_PKEY_free(key);
  ERR_clear_error();
  return result;
}

BINDING(verify_signatures) {
  PyObject* tuple;
  if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &tuple)) return NULL;
  Py_ssize_t count = PyTuple_Size(tuple);
  Statement* items = PyMem_Malloc(count * sizeof *items);
  PyObject* result = items ? PyBytes_FromStringAndSize(NULL, count) : PyErr_NoMemory();
  for (Py_ssize_t index = 0; result && index < count; index++) {
    Statement* item = &items[index];
    if (!PyArg_ParseTuple(PyTuple_GetItem(tuple, index), "y#y#y#", &item->key, &item->key_size,
                          &item->signature, &item->signature_size, &item->message,
                          &item->message_size))
      Py_CLEAR(result);
  }
  if (result) {
    char* flags = PyBytes_AsString(result);
    int status = 0;
    WITHOUT_GIL(for (Py_ssize_t index = 0; index < count && status >= 0; index++) {
      flags[index] = status = verify_statement(&items[index]);
    });
    if (status < 0) {
      Py_DECREF(result);
      result = PyErr_NoMemory();
    }
  }
  PyMem_Free(items);
  return result;
}

#define METHOD(name) {#name, name, METH_VARARGS}
static PyMethodDef methods[] = {
    METHOD(create_context),  METHOD(create_session),       METHOD(advance_handshake),
    METHOD(get_failure),     METHOD(get_peer_certificate), METHOD(export_key),
    METHOD(receive_records), METHOD(send_records),         METHOD(start_transfer),
    METHOD(finish_transfer), METHOD(serve_transfers),      METHOD(verify_signatures),
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tls", NULL, -1, methods};

PyMODINIT_FUNC PyInit_tls(void) {
  bio_method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session");
  if (!bio_method || !BIO_meth_set_read(bio_method, read_socket) ||
      !BIO_meth_set_write(bio_method, append_output) || !BIO_meth_set_ctrl(bio_method, control_bio))
    return raise_setup_error();
  PyObject* module = PyModule_Create(&definition);
#define EXPORT(name) PyModule_AddIntMacro(module, name)
  if (module && (EXPORT(END_OF_FILE) || EXPORT(FAILURE) || EXPORT(KEY_SIZE))) Py_CLEAR(module);
  return module;
}
