/* Bindings of integer_codec.h and byte_field.h. */
#pragma once
#include "binding.h"

BINDING(pack_integers) {
  int item_size;
  PARSE("y*iw*", &views[0], &item_size, &views[1]);
  REQUIRE(item_size == 1 || item_size == 2 || item_size == 4);
  long block_count = views[0].len / (item_size * BLOCK_LENGTH), size;
  REQUIRE(views[0].len % (item_size * BLOCK_LENGTH) == 0);
  REQUIRE(views[1].len >= block_count * (1 + item_size * BLOCK_LENGTH));
  WITHOUT_GIL(size = kernels->pack_integers(views[0].buf, item_size, block_count, views[1].buf));
  return PyLong_FromLong(size);
}

BINDING(unpack_integers) {
  int accumulate = 0;
  PARSE("y*w*|p", &views[0], &views[1], &accumulate);
  REQUIRE(views[1].len % (4 * BLOCK_LENGTH) == 0);
  long block_count = views[1].len / (4 * BLOCK_LENGTH), is_valid;
  WITHOUT_GIL(is_valid = kernels->unpack_integers(views[0].buf, views[0].len, block_count,
                                                  views[1].buf, accumulate));
  return PyBool_FromLong(is_valid);
}

BINDING(measure_packed_prefix) {
  long length, is_valid;
  PARSE("y*l", &views[0], &length);
  REQUIRE(length >= 0 && length % BLOCK_LENGTH == 0);
  Term term = {views[0].buf, views[0].len, 1};
  WITHOUT_GIL(is_valid = kernels->skip_values(&term, length));
  return PyLong_FromLong(is_valid ? views[0].len - term.size : -1);
}

/* Return whether the terms are packed vectors of length values. Write their sum to packed. */
static int add_to_packed(Term* terms, long term_count, long length, uint8_t* packed, long* size) {
  enum { TILE_LENGTH = 16 * BLOCK_LENGTH };
  int32_t tile[TILE_LENGTH] __attribute__((aligned(64)));
  for (long i = 0; i < length; i += TILE_LENGTH) {
    long count = MIN(TILE_LENGTH, length - i);
    if (!kernels->add_terms(terms, term_count, count, tile)) return 0;
    *size += kernels->pack_integers(tile, 4, count / BLOCK_LENGTH, packed + *size);
  }
  for (long i = 0; i < term_count; i++)
    if (terms[i].size) return 0;
  return 1;
}

BINDING(add_packed_vectors) {
  PyObject* vectors;
  long length, size = 0, is_valid;
  PARSE("O!lw*", &PyTuple_Type, &vectors, &length, &views[0]);
  long count = PyTuple_Size(vectors);
  REQUIRE(count > 0 && length >= 0 && length % BLOCK_LENGTH == 0);
  REQUIRE(views[0].len / MAX_PACKED_BLOCK_SIZE >= length / BLOCK_LENGTH);
  resources.inputs = calloc(count, sizeof(Py_buffer));
  resources.terms = calloc(count, sizeof(Term));
  if (!resources.inputs || !resources.terms) return PyErr_NoMemory();
  for (long i = 0; i < count; i++, resources.input_count++) {
    Py_buffer* view = &resources.inputs[i];
    if (PyObject_GetBuffer(PyTuple_GetItem(vectors, i), view, PyBUF_SIMPLE) < 0) return NULL;
    resources.terms[i] = (Term){view->buf, view->len, 1};
  }
  WITHOUT_GIL(is_valid = add_to_packed(resources.terms, count, length, views[0].buf, &size));
  return PyLong_FromLong(is_valid ? size : -1);
}

BINDING(add_byte_multiple) {
  unsigned char coefficient;
  PARSE("y*bw*", &views[0], &coefficient, &views[1]);
  REQUIRE(views[0].len <= views[1].len);
  WITHOUT_GIL(kernels->add_byte_multiple(views[0].buf, coefficient, views[0].len, views[1].buf));
  Py_RETURN_NONE;
}
