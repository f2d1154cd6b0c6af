/* The Python bindings of masked_float.h. */
#pragma once
#include "matrix_bindings.h"

static int has_sample_groups_size(const Py_buffer* view, long sample_count, long depth) {
  return 0 < sample_count && sample_count < 1 << 30 && is_sparse_size(depth) &&
         view->len == 4 * round_up(sample_count, 32) * round_up(depth, MASKED_FLOAT_DEPTH);
}

BINDING(pack_sample_groups) {
  PyObject* source;
  Matrix a;
  long start, stop;
  PARSE("Ow*ll", &source, &views[0], &start, &stop);
  REQUIRE(get_matrix(source, 0, &views[1], &a) && a.column_stride == 1);
  REQUIRE(has_sample_groups_size(&views[0], a.row_count, a.column_count));
  REQUIRE(0 <= start && start <= stop && stop <= divide_up(a.column_count, MASKED_FLOAT_DEPTH));
  WITHOUT_GIL(kernels->pack_sample_groups(a, views[0].buf, start, stop));
  Py_RETURN_NONE;
}

BINDING(multiply_masked_float) {
  PyObject *b, *output, *mask;
  MaskedFloatProduct product;
  PARSE("y*OOfO", &views[0], &b, &output, &product.multiplier, &mask);
  REQUIRE(get_matrix(b, 0, &views[1], &product.b) && is_sparse_size(product.b.column_count));
  REQUIRE(product.b.row_stride == 1 || product.b.column_stride == 1);
  REQUIRE(get_matrix(output, PyBUF_WRITABLE, &views[2], &product.output));
  REQUIRE(get_matrix(mask, 0, &views[3], &product.mask));
  REQUIRE(matches_product(product.output, product.mask, product.b));
  REQUIRE(matches_product(product.mask, product.output, product.b));
  REQUIRE(has_sample_groups_size(&views[0], product.output.row_count, product.b.row_count));
  product.a = views[0].buf;
  int status;
  float peak;
  WITHOUT_GIL(status = kernels->multiply_masked_float(&product, &peak));
  return status == OUT_OF_MEMORY ? PyErr_NoMemory() : PyFloat_FromDouble(peak);
}
