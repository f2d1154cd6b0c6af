/* The Python bindings of branches.h. */
#pragma once
#include "matrix_bindings.h"

static int has_contiguous_rows(Matrix a) { return a.column_stride == 1 || a.column_count <= 1; }

BINDING(sum_row_squares) {
  PyObject* source;
  Matrix a;
  PARSE("Ow*", &source, &views[0]);
  REQUIRE(get_matrix(source, 0, &views[1], &a) && has_contiguous_rows(a));
  REQUIRE(views[0].len == 8 * a.row_count);
  WITHOUT_GIL(kernels->sum_row_squares(a, views[0].buf));
  Py_RETURN_NONE;
}

BINDING(find_row_minima) {
  PyObject* source;
  Matrix a;
  PARSE("Ow*", &source, &views[0]);
  REQUIRE(get_matrix(source, 0, &views[1], &a) && has_contiguous_rows(a));
  REQUIRE(views[0].len == 4 * a.row_count);
  WITHOUT_GIL(kernels->find_row_minima(a, views[0].buf));
  Py_RETURN_NONE;
}

BINDING(rectify_rows) {
  PyObject* source;
  Matrix a;
  float tolerance;
  PARSE("Ofw*w*", &source, &tolerance, &views[0], &views[1]);
  REQUIRE(get_matrix(source, PyBUF_WRITABLE, &views[2], &a) && has_contiguous_rows(a));
  REQUIRE(is_sparse_size(a.column_count));
  REQUIRE(views[0].len == a.row_count && views[1].len == a.row_count * a.column_count);
  WITHOUT_GIL(kernels->rectify_rows(a, tolerance, views[0].buf, views[1].buf));
  Py_RETURN_NONE;
}

BINDING(multiply_float64) {
  PyObject* source;
  Matrix b;
  long row_count;
  PARSE("y*lOw*", &views[0], &row_count, &source, &views[1]);
  REQUIRE(get_matrix(source, 0, &views[2], &b) && has_contiguous_rows(b));
  REQUIRE(0 <= row_count && row_count < 1 << 28 && views[0].len == 8 * row_count * b.row_count);
  REQUIRE(views[1].len == 8 * row_count * b.column_count);
  WITHOUT_GIL(kernels->multiply_float64(views[0].buf, row_count, b, views[1].buf));
  Py_RETURN_NONE;
}
