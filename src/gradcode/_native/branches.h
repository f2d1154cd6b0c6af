/* Kernels that find the ReLU arguments whose sign float32 cannot resolve, and recompute them. */
#pragma once
#include "kernels.h"
#include "vector.h"

enum {
  SQUARE_SUM_COUNT = 64, /* Partial sums, whatever the vector width. */
  FLOAT64_DEPTH = 32,    /* Rows of b that are converted together. */
  FLOAT64_ROWS = 64,     /* Rows of a that use one conversion. */
  FLOAT64_VECTORS = 8,
  FLOAT64_TILE_ROWS = LANES == 16 ? 3 : 1, /* Rows with the same zeros share their loads. */
  FLOAT64_COLUMNS = FLOAT64_VECTORS * LANES / 2,
};

INLINE float sum_squares(const float* values, long length) {
  float sums[SQUARE_SUM_COUNT] ALIGNED = {0};
  long start = 0;
  for (; start + SQUARE_SUM_COUNT <= length; start += SQUARE_SUM_COUNT) {
    UNROLL for (int i = 0; i < SQUARE_SUM_COUNT; i += LANES) {
      f32v vector = AT(const f32v, values + start + i);
      AT(f32v, sums + i) += vector * vector;
    }
  }
  for (long i = 0; start + i < length; i++) sums[i] += values[start + i] * values[start + i];
  UNROLL for (int half = SQUARE_SUM_COUNT / 2; half > 0; half /= 2) {
    for (int i = 0; i < half; i++) sums[i] += sums[i + half];
  }
  return sums[0];
}

static void sum_row_squares(Matrix a, double* sums) {
  for (long i = 0; i < a.row_count; i++)
    sums[i] = sum_squares(a.data + i * a.row_stride, a.column_count);
}

static void find_row_minima(Matrix a, float* minima) {
  for (long i = 0; i < a.row_count; i++) {
    uint32_t minimum = get_bits(INFINITY);
    for (long j = 0; j < a.column_count; j++)
      minimum = MIN(minimum, get_bits(a.data[i * a.row_stride + j]) & INT32_MAX);
    minima[i] = get_float(minimum);
  }
}

INLINE int has_smaller_magnitude(f32v values, float limit) {
  f32v magnitudes = (f32v)((i32v)values & 0x7fffffff);
#if LANES == 16
  return _mm512_cmplt_ps_mask(magnitudes, broadcast(limit));
#elif LANES == 8
  return _mm256_movemask_ps((f32v)(magnitudes < limit));
#else
  i32v is_smaller = magnitudes < limit;
  return is_smaller[0] | is_smaller[1] | is_smaller[2] | is_smaller[3];
#endif
}

static void rectify_rows(Matrix a, float tolerance, uint8_t* has_tie, uint8_t* is_tie) {
  for (long i = 0; i < a.row_count; i++) {
    float* restrict row = a.data + i * a.row_stride;
    uint8_t* restrict flags = is_tie + i * a.column_count;
    float limit = tolerance * sqrtf(sum_squares(row, a.column_count) / a.column_count);
    has_tie[i] = 0;
    for (long j = 0; j < a.column_count; j += LANES) {
      f32v vector = AT(f32v, row + j);
      __builtin_prefetch(row + a.row_stride + j);
      if (has_smaller_magnitude(vector, limit)) {
        if (!has_tie[i]) memset(flags, 0, a.column_count);
        has_tie[i] = 1;
        for (int lane = 0; lane < LANES; lane++) flags[j + lane] = fabsf(row[j + lane]) < limit;
      }
      AT(i32v, row + j) = (i32v)vector & ~(vector <= 0);
    }
  }
}

typedef double f64v VECTOR_OF(4 * LANES);

INLINE f64v load_as_float64(const float* values) {
#if LANES == 16
  return _mm512_cvtps_pd(_mm256_loadu_ps(values));
#elif LANES == 8
  return _mm256_cvtps_pd(_mm_loadu_ps(values));
#else
  return (f64v){values[0], values[1]};
#endif
}

INLINE void add_float64_terms(const int row_count, const double* a, long a_stride, uint32_t mask,
                              f64v (*panel)[FLOAT64_VECTORS], double* output, long output_stride) {
  f64v sums[3][FLOAT64_VECTORS];
  UNROLL for (int i = 0; i < row_count; i++) {
    const f64v* row = (const f64v*)(output + i * output_stride);
    UNROLL for (int v = 0; v < FLOAT64_VECTORS; v++) sums[i][v] = row[v];
  }
  for (; mask; mask &= mask - 1) {
    int k = __builtin_ctz(mask);
    UNROLL for (int v = 0; v < FLOAT64_VECTORS; v++) {
      UNROLL for (int i = 0; i < row_count; i++) sums[i][v] += a[i * a_stride + k] * panel[k][v];
    }
  }
  UNROLL for (int i = 0; i < row_count; i++) {
    f64v* row = (f64v*)(output + i * output_stride);
    UNROLL for (int v = 0; v < FLOAT64_VECTORS; v++) row[v] = sums[i][v];
  }
}

/* Add the terms from depth k to FLOAT64_COLUMNS columns. Bit n of masks[i] is set if row i of a is
   nonzero at depth k + n, and used_mask is the union of masks. */
INLINE void multiply_float64_panel(const double* a, long row_count, const uint32_t* masks,
                                   uint32_t used_mask, Matrix b, long k, long column,
                                   double* output) {
  f64v panel[FLOAT64_DEPTH][FLOAT64_VECTORS] ALIGNED;
  for (uint32_t bits = used_mask; bits; bits &= bits - 1) {
    const float* row = b.data + (k + __builtin_ctz(bits)) * b.row_stride + column;
    prefetch_range(row, 4 * FLOAT64_COLUMNS, 4 * FLOAT64_COLUMNS);
    UNROLL for (int v = 0; v < FLOAT64_VECTORS; v++) {
      panel[__builtin_ctz(bits)][v] = load_as_float64(row + v * LANES / 2);
    }
  }
  for (long i = 0, count; i < row_count; i += count) {
    for (count = 1; count < MIN(FLOAT64_TILE_ROWS, row_count - i) && masks[i + count] == masks[i];)
      count++;
#define FLOAT64_CASE(rows)                                                             \
  if (rows <= FLOAT64_TILE_ROWS && count == rows)                                      \
  add_float64_terms(rows, a + i * b.row_count + k, b.row_count, masks[i], panel,       \
                    output + i * b.column_count + column, b.column_count)
    FLOAT64_CASE(1);
    FLOAT64_CASE(2);
    FLOAT64_CASE(3);
  }
}

/* row_count is at most FLOAT64_ROWS. */
static void multiply_float64_rows(const double* a, long row_count, Matrix b, double* output) {
  long full_count = b.column_count / FLOAT64_COLUMNS * FLOAT64_COLUMNS;
  for (long k = 0; k < b.row_count; k += FLOAT64_DEPTH) {
    uint32_t masks[FLOAT64_ROWS] = {0}, used_mask = 0;
    for (long i = 0; i < row_count; used_mask |= masks[i++])
      for (int n = 0; n < MIN(FLOAT64_DEPTH, b.row_count - k); n++)
        masks[i] |= (uint32_t)(a[i * b.row_count + k + n] != 0) << n;
    for (long j = 0; j < full_count; j += FLOAT64_COLUMNS)
      multiply_float64_panel(a, row_count, masks, used_mask, b, k, j, output);
    for (long i = 0; i < row_count && full_count < b.column_count; i++)
      for (uint32_t bits = masks[i]; bits; bits &= bits - 1)
        for (long j = full_count, n = k + __builtin_ctz(bits); j < b.column_count; j++)
          output[i * b.column_count + j] += a[i * b.row_count + n] * b.data[n * b.row_stride + j];
  }
}

/* Each output is sum += a * b over the nonzero a in order of increasing depth, with two roundings. */
static void multiply_float64(const double* a, long row_count, Matrix b, double* output) {
  for (long i = 0; i < row_count; i += FLOAT64_ROWS)
    multiply_float64_rows(a + i * b.row_count, MIN(FLOAT64_ROWS, row_count - i), b,
                          output + i * b.column_count);
}
