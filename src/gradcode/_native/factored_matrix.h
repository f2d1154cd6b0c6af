/* A weight gradient kept as its two packed factors, and expanded a band of rows at a time. */
#pragma once
#include "matrix.h"
#include "sparse_matrix.h"

enum {
  BAND_ROWS = SPARSE_TILE_ROWS,
  FLOAT_REUSE_ROWS = 2 * BAND_ROWS,
  DENSE_BAND_ROWS = 3 * BAND_ROWS, /* A multiple of TILE_ROWS. */
  MAX_CACHED_FACTOR_AREA = 256 * 1024, /* Floats that fit in the second-level cache. */
};
_Static_assert((int)BAND_ROWS == SPARSE_PANEL_COLUMNS, "a band is one tile or one panel");

INLINE PackedLines get_panel(const FactoredMatrix* matrix, long block, long column) {
  long index = column / SPARSE_PANEL_COLUMNS * count_sparse_blocks(&matrix->a) + block;
  float* scales = (float*)(matrix->panels + index * get_panel_size(&matrix->a));
  return (PackedLines){(int32_t*)(scales + SPARSE_PANEL_COLUMNS), scales,
                       get_sparse_block_depth(&matrix->a) / 2};
}

/* A float32 panel has no scales, so its rows start at their address. */
INLINE float* get_float_panel(const FactoredMatrix* matrix, long block, long column) {
  return get_panel(matrix, block, column).scales;
}

/* min_nonzero is infinite if a is zero, and max is NaN if a value is. */
static MagnitudeRange measure_magnitudes(Matrix a) {
  uint32_t minimum = get_bits(INFINITY) - 1, maximum = 0;
  for (long i = 0; i < a.row_count; i++)
    for (long j = 0; j < a.column_count; j++) {
      uint32_t magnitude = get_bits(*get_element(a, i, j)) & INT32_MAX;
      minimum = MIN(minimum, magnitude - 1), maximum = MAX(maximum, magnitude);
    }
  return (MagnitudeRange){get_float(minimum + 1), get_float(maximum)};
}

/* Pack the columns of b from first to stop. */
static void pack_float_panels(Matrix b, const FactoredMatrix* matrix, long first, long stop) {
  long block_depth = get_sparse_block_depth(&matrix->a);
  for (long k = 0; k < b.row_count; k += 16)
    for (long j = first; j < stop; j += SPARSE_UNIT) {
      float* rows = get_float_panel(matrix, k / block_depth, j);
      rows += k % block_depth * SPARSE_PANEL_COLUMNS + j % SPARSE_PANEL_COLUMNS;
      for (long i = 0; i < MIN(16, b.row_count - k); i++)
        memcpy(rows + i * SPARSE_PANEL_COLUMNS, get_element(b, k + i, j), 4 * SPARSE_UNIT);
    }
}

/* Pack the panels of b from start to stop. */
static void pack_panels(Matrix b, const FactoredMatrix* matrix, long start, long stop) {
  if (matrix->a.format == SPARSE_FLOAT_FACTOR)
    return pack_float_panels(b, matrix, start * SPARSE_PANEL_COLUMNS,
                             MIN(stop * SPARSE_PANEL_COLUMNS, b.column_count));
  long block_depth = get_sparse_block_depth(&matrix->a);
  for (long j = start * SPARSE_PANEL_COLUMNS; j < stop * SPARSE_PANEL_COLUMNS;
       j += SPARSE_PANEL_COLUMNS)
    for (long k = 0; k < b.row_count; k += block_depth)
      pack_panel(b, k, MIN(block_depth, b.row_count - k), j, get_panel(matrix, k / block_depth, j));
}

/* Return how many rows of a use a panel while it is in the first-level cache. */
INLINE long get_panel_reuse_rows(const FactoredMatrix* matrix) {
  int is_large = matrix->a.depth * matrix->column_count > MAX_CACHED_FACTOR_AREA;
  return matrix->a.format == SPARSE_FLOAT_FACTOR && is_large ? FLOAT_REUSE_ROWS : BAND_ROWS;
}

/* Return the most rows that expand_band writes. */
INLINE long get_max_band_rows(const FactoredMatrix* matrix) {
  if (matrix->a.format == DENSE_FACTOR) return DENSE_BAND_ROWS;
  return matrix->is_transposed ? BAND_ROWS : get_panel_reuse_rows(matrix);
}

static void multiply_float_factors(const FactoredMatrix* matrix, long row, long row_count,
                                   long column, float* output, long output_stride,
                                   Prefetcher cursor) {
  enum { WIDTH = MIN((int)SPARSE_PANEL_COLUMNS, (int)FLOAT_PANEL_COLUMNS) };
  long count = MIN(SPARSE_PANEL_COLUMNS, matrix->column_count - column);
  long block_count = count_sparse_blocks(&matrix->a);
  cursor.lines_per_interval =
      divide_up(cursor.run_size / 64 * cursor.run_count, block_count * row_count);
  for (long block = 0; block < block_count; block++) {
    const float* panel = get_float_panel(matrix, block, column);
    for (long i = 0; i < row_count; i += SPARSE_TILE_ROWS) {
      SparseTile tile = get_sparse_tile(&matrix->a, block, row + i);
      for (long j = 0; j < count; j += WIDTH) {
#define MULTIPLY_COLUMNS(width)                                                       \
  multiply_float_tile(width / LANES, tile, panel + j, output + i * output_stride + j, \
                      output_stride, block > 0, &cursor)
        if (count - j >= WIDTH)
          MULTIPLY_COLUMNS(WIDTH);
        else
          MULTIPLY_COLUMNS(SPARSE_UNIT);
      }
    }
  }
}

/* Write row_count rows from row of a times the panel at column. With int16, they are one tile. */
INLINE void multiply_factors(const FactoredMatrix* matrix, long row, long row_count, long column,
                             float* output, long output_stride, Prefetcher* cursor) {
  if (matrix->a.format == SPARSE_FLOAT_FACTOR)
    return multiply_float_factors(matrix, row, row_count, column, output, output_stride, *cursor);
  for (long block = 0; block < count_sparse_blocks(&matrix->a); block++)
    multiply_int16_tile(get_sparse_tile(&matrix->a, block, row), get_panel(matrix, block, column),
                        matrix->column_count - column, output, output_stride, block ? output : NULL,
                        output_stride, cursor);
}

/* Write the rows from row to stop_row or the matrix's end. Both are multiples of BAND_ROWS. */
static int expand_band(const FactoredMatrix* matrix, long row, long stop_row, float* output) {
  long row_length = get_factored_row_length(matrix);
  long row_count = MIN(stop_row, get_factored_row_count(matrix)) - row;
  if (matrix->a.format == DENSE_FACTOR) {
    float* a = (float*)matrix->a.data;
    long depth = matrix->a.depth;
    Product product = {{a + row, row_count, depth, 1, matrix->a.row_count},
                       {(float*)matrix->panels, depth, row_length, row_length, 1},
                       {output, row_count, row_length, row_length, 1},
                       .multiplier = 1};
    return compute_product(&product, 0);
  }
  long step = matrix->is_transposed ? get_panel_reuse_rows(matrix) : SPARSE_PANEL_COLUMNS;
  float tile[FLOAT_REUSE_ROWS][BAND_ROWS] ALIGNED;
  for (long j = 0; j < row_length; j += step) {
    if (!matrix->is_transposed) {
      uintptr_t next_panel = (uintptr_t)get_panel(matrix, 0, j + step).scales;
      long size = get_panel_size(&matrix->a);
      if (matrix->a.format == SPARSE_FLOAT_FACTOR) size *= count_sparse_blocks(&matrix->a);
      Prefetcher cursor = {next_panel, 0, size, 0, 1, divide_up(size / 64, BAND_ROWS)};
      multiply_factors(matrix, row, row_count, j, output + j, row_length, &cursor);
      continue;
    }
    long count = MIN(step, row_length - j);
    Prefetcher cursor = {0};
    multiply_factors(matrix, j, count, row, tile[0], BAND_ROWS, &cursor);
    for (long i = 0; i < row_count; i += LANES)
      for (long column = 0; column < count; column += LANES) {
        f32v rows[LANES];
        UNROLL for (int n = 0; n < LANES; n++) rows[n] = AT(f32v, tile[column + n] + i);
        transpose_vectors(rows);
        float* destination = output + i * row_length + j + column;
        UNROLL for (int n = 0; n < LANES; n++) AT(f32v, destination + n * row_length) = rows[n];
      }
  }
  return 0;
}

static int expand_bands(const FactoredMatrix* matrix, float* output, long start, long stop) {
  long step = get_max_band_rows(matrix), row_length = get_factored_row_length(matrix);
  for (long row = start * BAND_ROWS; row < stop * BAND_ROWS; row += step)
    if (expand_band(matrix, row, MIN(row + step, stop * BAND_ROWS), output + row * row_length))
      return OUT_OF_MEMORY;
  return 0;
}
