/* The loops that move TLS records between a socket and an OpenSSL session with memory BIOs.
   The caller passes the addresses of OpenSSL's functions, so the build needs no OpenSSL. */
#pragma once
#include <errno.h>
#include <unistd.h>

#include "binding.h"

enum {
  TLS_RECORD_SIZE = 16384,
  TLS_SEND_SIZE = 9 * TLS_RECORD_SIZE, /* Of the plaintext that one system call carries. */
  TLS_RECEIVE_SIZE = 3 * TLS_RECORD_SIZE, /* The input BIO grows to this size. */
  TLS_OVERHEAD_SIZE = 4096, /* Bounds what records add to TLS_SEND_SIZE bytes. */
  TLS_ERROR_WANT_READ = 2,
  TLS_ERROR_ZERO_RETURN = 6,
  /* A status is 0, an errno value, or one of these. */
  TLS_END_OF_FILE = -1,
  TLS_FAILURE = -2,
};

typedef struct {
  int (*ssl_read)(void* ssl, void* data, int size);
  int (*ssl_write)(void* ssl, const void* data, int size);
  int (*ssl_get_error)(const void* ssl, int result);
  int (*bio_read)(void* bio, void* data, int size);
  int (*bio_write)(void* bio, const void* data, int size);
  void (*clear_errors)(void);
  void *ssl, *input_bio, *output_bio;
  long descriptor, is_blocking;
} TlsSession;

typedef struct {
  long size;      /* The plaintext that was decrypted or encrypted. */
  long wire_size; /* The bytes that were received. */
  long unsent_start, unsent_stop; /* The encrypted bytes that the socket has not taken. */
} TlsProgress;

static int decrypt_records(const TlsSession* session, char* output, long capacity,
                           TlsProgress* progress) {
  char records[TLS_RECEIVE_SIZE];
  session->clear_errors();
  while (progress->size < capacity) {
    long remaining = capacity - progress->size;
    int size = session->ssl_read(session->ssl, output + progress->size,
                                 remaining < TLS_RECORD_SIZE ? remaining : TLS_RECORD_SIZE);
    if (size > 0) {
      progress->size += size;
      continue;
    }
    int error = session->ssl_get_error(session->ssl, size);
    if (error != TLS_ERROR_WANT_READ)
      return error == TLS_ERROR_ZERO_RETURN ? TLS_END_OF_FILE : TLS_FAILURE;
    /* Tiny or padded records must not keep an event loop in this call. */
    if (!session->is_blocking && progress->wire_size > progress->size + TLS_RECEIVE_SIZE)
      return EINTR;
    size = read(session->descriptor, records, sizeof records);
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) return size ? errno : TLS_END_OF_FILE;
    progress->wire_size += size;
    if (session->bio_write(session->input_bio, records, size) != size) return TLS_FAILURE;
  }
  return 0;
}

static int encrypt_records(const TlsSession* session, const char* input, long input_size,
                           char* records, TlsProgress* progress) {
  session->clear_errors();
  while (progress->size < input_size) {
    long remaining = input_size - progress->size;
    int size = remaining < TLS_SEND_SIZE ? remaining : TLS_SEND_SIZE;
    progress->unsent_start = progress->unsent_stop = 0;
    /* One record at a time, because a memory BIO keeps its largest size. */
    for (int offset = 0; offset < size; offset += TLS_RECORD_SIZE) {
      int length = size - offset < TLS_RECORD_SIZE ? size - offset : TLS_RECORD_SIZE;
      if (session->ssl_write(session->ssl, input + progress->size + offset, length) != length)
        return TLS_FAILURE;
      int capacity = TLS_SEND_SIZE + TLS_OVERHEAD_SIZE - progress->unsent_stop;
      length = session->bio_read(session->output_bio, records + progress->unsent_stop, capacity);
      if (length <= 0 || length == capacity) return TLS_FAILURE;
      progress->unsent_stop += length;
    }
    progress->size += size;
    while (progress->unsent_start < progress->unsent_stop) {
      long sent_size = write(session->descriptor, records + progress->unsent_start,
                             progress->unsent_stop - progress->unsent_start);
      if (sent_size < 0 && errno == EINTR) continue;
      if (sent_size < 0) return errno;
      progress->unsent_start += sent_size;
    }
  }
  return 0;
}

/* One record on a non-blocking socket takes less time than a handoff of the GIL. */
#define RUN_TRANSFER(session, size, ...)                  \
  if (session.is_blocking || (size) > TLS_RECORD_SIZE) { \
    WITHOUT_GIL(__VA_ARGS__);                             \
  } else {                                                \
    __VA_ARGS__;                                          \
  }

BINDING(receive_tls_records) {
  PARSE("y*w*", &views[0], &views[1]);
  TlsSession session;
  REQUIRE(views[0].len == sizeof session);
  memcpy(&session, views[0].buf, sizeof session);
  TlsProgress progress = {0};
  int status;
  RUN_TRANSFER(session, views[1].len,
               status = decrypt_records(&session, views[1].buf, views[1].len, &progress));
  return Py_BuildValue("ill", status, progress.size, progress.wire_size);
}

BINDING(send_tls_records) {
  PARSE("y*y*", &views[0], &views[1]);
  TlsSession session;
  REQUIRE(views[0].len == sizeof session);
  memcpy(&session, views[0].buf, sizeof session);
  char records[TLS_SEND_SIZE + TLS_OVERHEAD_SIZE];
  TlsProgress progress = {0};
  int status;
  RUN_TRANSFER(session, views[1].len,
               status = encrypt_records(&session, views[1].buf, views[1].len, records, &progress));
  return Py_BuildValue("ily#", status, progress.size, records + progress.unsent_start,
                       (Py_ssize_t)(progress.unsent_stop - progress.unsent_start));
}
