/* Kernels that find the ReLU arguments whose sign float32 cannot resolve, and recompute them. */
#pragma once
#include "kernels.h"
#include "vector.h"

enum {
  SQUARE_SUM_COUNT = 64, /* Partial sums, whatever the vector width. */
  FLOAT64_DEPTH = 8,     /* Rows of b that are read together. */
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

/* Each output is sum += a * b in order of increasing depth, with two roundings. */
static void multiply_float64(const double* a, long row_count, Matrix b, double* output) {
  for (long k = 0; k < b.row_count;) {
    long indices[FLOAT64_DEPTH] = {0}, count = 0;
    for (; k < b.row_count && count < FLOAT64_DEPTH; k++) {
      int is_used = 0;
      for (long i = 0; i < row_count; i++) is_used |= a[i * b.row_count + k] != 0;
      if (is_used) indices[count++] = k;
    }
    for (long i = 0; i < row_count; i++) {
      double factors[FLOAT64_DEPTH] = {0}, *restrict sums = output + i * b.column_count;
      for (long n = 0; n < count; n++) factors[n] = a[i * b.row_count + indices[n]];
      for (long j = 0; j < b.column_count; j++) {
        double sum = sums[j];
        UNROLL for (int n = 0; n < FLOAT64_DEPTH; n++) {
          sum += factors[n] * b.data[indices[n] * b.row_stride + j];
        }
        sums[j] = sum;
      }
    }
  }
}
