/* The Python binding of levels.h. */
#pragma once
#include "levels.h"
#include "matrix_bindings.h"

BINDING(find_level_starts) {
  PyObject* source;
  Matrix a;
  LevelTest test;
  PARSE("Oldddw*", &source, &test.period, &test.min_step_count, &test.min_ratio,
        &test.min_f_statistic, &views[0]);
  REQUIRE(get_matrix(source, 0, &views[1], &a) && (a.column_stride == 1 || a.column_count <= 1));
  REQUIRE(0 < test.period && test.period <= a.column_count && views[0].len == 8 * a.row_count);
  test.sufficient_length = a.column_count / 2;
  double* roots = resources.memory = calloc(a.column_count, sizeof(double) + sizeof(PhaseSums));
  if (!roots) return PyErr_NoMemory();
  PhaseSums* phases = (PhaseSums*)(roots + a.column_count);
  int64_t* starts = views[0].buf;
  WITHOUT_GIL(for (long row = 0; row < a.row_count; row++) {
    const float* values = a.data + row * a.row_stride;
    starts[row] = find_level_start(values, a.column_count, test, roots, phases);
  });
  Py_RETURN_NONE;
}
