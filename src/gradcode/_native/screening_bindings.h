/* The Python bindings of screening.h. */
#pragma once
#include "matrix_bindings.h"

/* In bytes. The last panel is whole. */
static long get_screen_size(long depth, long column_count) {
  return depth * round_up(column_count, SCREEN_PANEL_COLUMNS);
}

/* view holds the scales, the dither of b and the dither of a. */
static int get_screen_weights(const Py_buffer* view, long depth, ScreenWeights* weights) {
  float* values = view->buf;
  *weights = (ScreenWeights){NULL, values, values + depth, values + 2 * depth};
  return is_sparse_size(depth) && depth <= MAX_SCREEN_DEPTH && view->len == 12 * depth;
}

BINDING(round_screen_weights) {
  PyObject* source;
  Matrix b;
  ScreenWeights weights;
  long start, stop;
  PARSE("Ow*w*w*w*ll", &source, &views[0], &views[1], &views[2], &views[3], &start, &stop);
  REQUIRE(get_matrix(source, 0, &views[4], &b) && b.column_stride == 1);
  REQUIRE(is_sparse_size(b.column_count) && get_screen_weights(&views[0], b.row_count, &weights));
  REQUIRE(views[1].len == get_screen_size(b.row_count, b.column_count));
  REQUIRE(views[2].len == 8 * b.row_count && views[3].len == 8 * b.column_count);
  REQUIRE(0 <= start && start <= stop && stop <= b.row_count / 4);
  weights.words = views[1].buf;
  WITHOUT_GIL(
      kernels->round_screen_weights(b, &weights, 4 * start, 4 * stop, views[2].buf, views[3].buf));
  Py_RETURN_NONE;
}

BINDING(round_screen_samples) {
  PyObject* source;
  Matrix a;
  ScreenWeights weights;
  PARSE("Oy*w*w*", &source, &views[0], &views[1], &views[2]);
  REQUIRE(get_matrix(source, 0, &views[3], &a) && a.column_stride == 1);
  REQUIRE(get_screen_weights(&views[0], a.column_count, &weights));
  REQUIRE(views[1].len == a.row_count * a.column_count);
  REQUIRE(views[2].len == a.row_count * (long)sizeof(ScreenRow));
  WITHOUT_GIL(kernels->round_screen_samples(a, &weights, views[1].buf, views[2].buf));
  Py_RETURN_NONE;
}

BINDING(screen_outputs) {
  PyObject* destination;
  ScreenProduct product;
  Matrix output;
  PARSE("y*y*y*y*y*fOw*", &views[0], &views[1], &views[2], &views[3], &views[4],
        &product.multiplier, &destination, &views[5]);
  REQUIRE(get_matrix(destination, PyBUF_WRITABLE, &views[6], &output) && output.column_stride == 1);
  REQUIRE(output.row_count > 0 && is_sparse_size(output.column_count));
  product.depth = views[0].len / output.row_count, product.output = output;
  REQUIRE(is_sparse_size(product.depth) && product.depth <= MAX_SCREEN_DEPTH);
  REQUIRE(views[1].len == output.row_count * (long)sizeof(ScreenRow));
  REQUIRE(views[2].len == get_screen_size(product.depth, output.column_count));
  REQUIRE(views[3].len == 4 * output.column_count && views[4].len == views[3].len);
  REQUIRE(views[5].len == 8 * output.row_count);
  product.bytes = views[0].buf, product.rows = views[1].buf, product.words = views[2].buf;
  product.column_norms = views[3].buf, product.column_offsets = views[4].buf;
  WITHOUT_GIL(kernels->screen_outputs(&product, views[5].buf));
  Py_RETURN_NONE;
}
