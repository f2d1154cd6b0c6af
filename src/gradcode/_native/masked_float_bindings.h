/* The Python bindings of masked_float.h. */
#pragma once
#include "matrix_bindings.h"

static int has_sample_groups_size(const Py_buffer* view, long sample_count, long depth) {
  return 0 < sample_count && sample_count < 1 << 30 && is_sparse_size(depth) &&
         view->len == 4 * round_up(sample_count, 32) * round_up(depth, MASKED_FLOAT_DEPTH);
}

static int has_mask_bits_size(const Py_buffer* view, Matrix mask) {
  return view->len == 4 * divide_up(mask.row_count, 32) * mask.column_count;
}

BINDING(pack_mask) {
  PyObject* source;
  Matrix mask;
  PARSE("Ow*w*", &source, &views[0], &views[1]);
  REQUIRE(get_matrix(source, 0, &views[2], &mask) && mask.column_stride == 1);
  REQUIRE(is_sparse_size(mask.column_count));
  REQUIRE(has_mask_bits_size(&views[0], mask) && views[1].len == 4 * mask.column_count);
  WITHOUT_GIL(kernels->pack_mask(mask, views[0].buf, views[1].buf));
  Py_RETURN_NONE;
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
  PyObject *b, *output;
  MaskedFloatProduct product;
  PARSE("y*OOfy*y*", &views[0], &b, &output, &product.multiplier, &views[1], &views[2]);
  REQUIRE(get_matrix(b, 0, &views[3], &product.b) && product.b.row_stride == 1);
  REQUIRE(get_matrix(output, PyBUF_WRITABLE, &views[4], &product.output));
  REQUIRE(matches_product(product.output, product.output, product.b));
  REQUIRE(has_sample_groups_size(&views[0], product.output.row_count, product.b.row_count));
  REQUIRE(has_mask_bits_size(&views[1], product.output));
  product.a = views[0].buf, product.mask_bits = views[1].buf;
  product.units = views[2].buf, product.unit_count = views[2].len / 8;
  for (long j = 0; j < product.unit_count; j++)
    REQUIRE(0 <= product.units[j] && product.units[j] < product.b.column_count);
  int status;
  float peak;
  WITHOUT_GIL(status = kernels->multiply_masked_float(&product, &peak));
  return status == OUT_OF_MEMORY ? PyErr_NoMemory() : PyFloat_FromDouble(peak);
}
