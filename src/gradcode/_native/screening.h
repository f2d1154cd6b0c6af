/* Upper bounds on the outputs of the float32 product a @ b, from an int8 product.

   Row k of b is divided by its scale, which gives y. Column k of a is multiplied by that scale, and
   each row is then divided by its own, which gives x. Both are rounded with subtractive dither, so
   their errors are independent and uniform in +-1/2. The error of the product of a row x and a
   column y is then sub-Gaussian with a variance of (|y|^2 + (|x| + sqrt(depth) / 2)^2) / 12.
   journal/design/screened-products.md derives the margin. */
#pragma once
#include "branches.h"
#include "quantization.h"

enum {
  SCREEN_TILE_ROWS = 6,
  SCREEN_TILE_VECTORS = LANES == 16 ? 4 : 2,
  WEIGHT_OFFSET = 128, /* Makes the bytes of b unsigned. */
};
#define MAX_SCALED_MAGNITUDE 126.0f
#define MARGIN_DEVIATIONS 12.0f /* One output exceeds them with a probability below 2^-103. */
#define MIN_SCREENED_PEAK 0x1p-30f /* Between these, no float32 result overflows or underflows. */
#define MAX_SCREENED_PEAK 0x1p30f

/* Return NaN if a value is too large or not finite. */
INLINE float compute_byte_scale(i32v peaks) {
  float peak = reduce_magnitudes(peaks);
  return peak < MAX_SCREENED_PEAK ? MAX(peak, MIN_SCREENED_PEAK) / MAX_SCALED_MAGNITUDE : NAN;
}

INLINE float add_lanes(f32v values) {
  float sum = 0;
  for (int lane = 0; lane < LANES; lane++) sum += values[lane];
  return sum;
}

/* Round the rows of b from start to stop, which are multiples of 4. Write their row_energies as
   sum_row_squares does, and add to each column's sum of y^2 and of a's dither times its bytes. */
static void round_screen_weights(Matrix b, const ScreenWeights* weights, long start, long stop,
                                 double* row_energies, float* column_sums) {
  for (long k = start; k < stop; k += 4) {
    float factors[4];
    for (int n = 0; n < 4; n++) {
      const float* row = get_element(b, k + n, 0);
      i32v peaks = {0};
      for (long j = 0; j < b.column_count; j += LANES)
        peaks = get_maximum(peaks, load_magnitudes(row + j));
      row_energies[k + n] = sum_squares(row, b.column_count);
      weights->scales[k + n] = compute_byte_scale(peaks), factors[n] = 1 / weights->scales[k + n];
    }
    for (long j = 0; j < b.column_count; j += LANES) {
      f32v *energies = (f32v*)(column_sums + j), *offsets = energies + b.column_count / LANES;
      f32v energy = *energies, offset = *offsets;
      i32v words = (i32v){0} + (int32_t)(WEIGHT_OFFSET * 0x01010101u);
      UNROLL for (int n = 0; n < 4; n++) {
        const float* values = get_element(b, k + n, j);
        __builtin_prefetch(values + 4 * b.row_stride, 0, 2);
        f32v scaled = AT(const f32v, values) * factors[n];
        i32v rounded = round_vector(scaled + weights->dither[k + n]);
        energy += scaled * scaled, words += rounded << 8 * n;
        offset += __builtin_convertvector(rounded, f32v) * weights->sample_dither[k + n];
      }
      *energies = energy, *offsets = offset;
      long panel = j / SCREEN_PANEL_COLUMNS * b.row_count / 4 + k / 4;
      stream_vector(weights->words + panel * SCREEN_PANEL_COLUMNS + j % SCREEN_PANEL_COLUMNS,
                    (f32v)words);
    }
  }
}

/* Round each row of a, whose length is a multiple of 32. */
static void round_screen_samples(Matrix a, const ScreenWeights* weights, int8_t* bytes,
                                 ScreenRow* rows) {
  for (long i = 0; i < a.row_count; i++, bytes += a.column_count) {
    const float* row = get_element(a, i, 0);
    i32v peaks = {0}, sums = {0};
    f32v energies = {0}, offsets = {0};
    for (long k = 0; k < a.column_count; k += LANES) {
      f32v values = AT(const f32v, row + k) * AT(f32v, weights->scales + k);
      peaks = get_maximum(peaks, (i32v)values & INT32_MAX);
    }
    float scale = compute_byte_scale(peaks), factor = 1 / scale;
    for (long k = 0; k < a.column_count; k += LANES) {
      typedef int8_t ByteVector VECTOR_OF(LANES);
      f32v scaled = AT(const f32v, row + k) * AT(f32v, weights->scales + k) * factor;
      f32v dither = AT(const f32v, weights->sample_dither + k);
      i32v rounded = round_vector(scaled + dither);
      AT(ByteVector, bytes + k) = __builtin_convertvector(rounded, ByteVector);
      energies += scaled * scaled, sums += rounded;
      offsets +=
          (__builtin_convertvector(rounded, f32v) - dither) * AT(const f32v, weights->dither + k);
    }
    int32_t sum = 0;
    for (int lane = 0; lane < LANES; lane++) sum += sums[lane];
    float norm = sqrtf(add_lanes(energies)) + sqrtf(a.column_count) / 2;
    rows[i] = (ScreenRow){scale, norm, add_lanes(offsets), WEIGHT_OFFSET * sum};
  }
}

/* Return sum plus the products of each lane's four unsigned bytes of b and signed bytes of a. */
INLINE i32v accumulate_bytes(i32v sum, i32v b, i32v a) {
#ifdef __AVX512VNNI__
  __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(b), "v"(a));
  return sum;
#else
  typedef int16_t HalfVector VECTOR_OF(4 * LANES);
  sum = accumulate_pairs(sum, b & 0x00ff00ff, (i32v)((HalfVector)(a << 8) >> 8));
  return accumulate_pairs(sum, b >> 8 & 0x00ff00ff, (i32v)((HalfVector)a >> 8));
#endif
}

/* Rows beyond the last one repeat it. */
INLINE void multiply_byte_tile(const ScreenProduct* product, long row, const int32_t* panel,
                               i32v (*output)[SCREEN_TILE_VECTORS], Prefetcher* cursor) {
  typedef int32_t Word __attribute__((may_alias));
  i32v sums[SCREEN_TILE_ROWS][SCREEN_TILE_VECTORS];
  const Word* samples[SCREEN_TILE_ROWS];
  long word_count = product->depth / 4;
  UNROLL for (int i = 0; i < SCREEN_TILE_ROWS; i++) {
    UNROLL for (int v = 0; v < SCREEN_TILE_VECTORS; v++) sums[i][v] = (i32v){0};
    samples[i] =
        (const Word*)product->bytes + MIN(row + i, product->output.row_count - 1) * word_count;
  }
  for (long k = 0; k < word_count;) {
    advance_prefetcher(cursor);
    for (long stop = k + SPARSE_UNIT / 4; k < stop; k++, panel += SCREEN_PANEL_COLUMNS) {
      UNROLL for (int i = 0; i < SCREEN_TILE_ROWS; i++) {
        i32v factors = (i32v){0} + samples[i][k];
        UNROLL for (int v = 0; v < SCREEN_TILE_VECTORS; v++) {
          sums[i][v] = accumulate_bytes(sums[i][v], AT(const i32v, panel + v * LANES), factors);
        }
      }
    }
  }
  UNROLL for (int i = 0; i < SCREEN_TILE_ROWS; i++) {
    UNROLL for (int v = 0; v < SCREEN_TILE_VECTORS; v++) output[i][v] = sums[i][v];
  }
}

/* Return an upper bound on LANES outputs of a row, before its scale. */
INLINE f32v compute_upper_bounds(const ScreenProduct* product, ScreenRow row, long column,
                                 i32v sums, f32v* margins) {
  f32v norms = AT(const f32v, product->column_norms + column);
  f32v variances = (norms * norms + row.norm * row.norm) / 12, deviations;
  for (int lane = 0; lane < LANES; lane++) deviations[lane] = sqrtf(variances[lane]);
  /* The second term is the worst rounding error of the float32 product. The added deviation covers
     that of the scales, the dither and the sums here. */
  *margins = (MARGIN_DEVIATIONS + 1) * deviations + product->depth * 0x1p-24f * row.norm * norms;
  f32v offsets = AT(const f32v, product->column_offsets + column) + row.offset;
  return __builtin_convertvector(sums - row.byte_offset, f32v) - offsets + *margins;
}

/* Write 1 for each output that may exceed -slack, where a row's slack is its scale times
   multiplier times its norm / SCREEN_SLACK_DIVISOR. Otherwise write the upper bound. Add the
   squares of those outputs' margins to margin_energies. */
static void screen_outputs(const ScreenProduct* product, double* margin_energies) {
  enum { TILE_COLUMNS = SCREEN_TILE_VECTORS * LANES };
  Matrix output = product->output;
  long panel_length = product->depth / 4 * SCREEN_PANEL_COLUMNS;
  long interval_count = divide_up(output.row_count, SCREEN_TILE_ROWS) * product->depth / SPARSE_UNIT;
  for (long j = 0; j < output.column_count; j += TILE_COLUMNS) {
    const int32_t* panel = product->words + j / SCREEN_PANEL_COLUMNS * panel_length;
    Prefetcher cursor = {(uintptr_t)(panel + panel_length), 0, 4 * panel_length, 0,
                         j % SCREEN_PANEL_COLUMNS == 0 && j + TILE_COLUMNS < output.column_count,
                         divide_up(panel_length / 16, interval_count)};
    for (long first = 0; first < output.row_count; first += SCREEN_TILE_ROWS) {
      i32v sums[SCREEN_TILE_ROWS][SCREEN_TILE_VECTORS];
      multiply_byte_tile(product, first, panel + j % SCREEN_PANEL_COLUMNS, sums, &cursor);
      for (long i = first; i < MIN(first + SCREEN_TILE_ROWS, output.row_count); i++) {
        ScreenRow row = product->rows[i];
        float scale = row.scale * product->multiplier;
        f32v energies = {0}, margins;
        for (long v = 0; v < MIN(TILE_COLUMNS, output.column_count - j) / LANES; v++) {
          f32v bounds =
              compute_upper_bounds(product, row, j + v * LANES, sums[i - first][v], &margins);
          i32v is_negative = bounds < -row.norm / SCREEN_SLACK_DIVISOR;
          energies += (f32v)((i32v)(margins * margins) & is_negative);
          AT(i32v, get_element(output, i, j + v * LANES)) =
              select_lanes(is_negative, (i32v)(bounds * scale), (i32v)broadcast(1));
        }
        margin_energies[i] += (double)add_lanes(energies) * scale * scale;
      }
    }
  }
}
