/* The float32 product of matrix.h, computed only where a mask is positive. A lane belongs to one
   output. Two permutations select its factors from GROUP_SAMPLES samples and LANES units, so each
   sum keeps the dense order (journal/design/screened-products.md). */
#pragma once
#include "factored_matrix.h"

enum {
  GROUP_SAMPLES = LANES == 16 ? 32 : LANES,
  ACCUMULATOR_COUNT = LANES == 16 ? 6 : 4, /* That are in registers together. */
  LANE_BITS = LANES == 16 ? 4 : LANES == 8 ? 3 : 2,
  MASKED_PREFETCH_INTERVAL = 8, /* In steps of depth. */
};

typedef struct {
  f32v sums;
  i32v cells; /* sample * LANES + unit, each within its group, or negative for an unused lane. */
} Accumulator;

/* Copy the blocks of depth from start to stop of a to packed[block][group][depth][sample]. */
static void pack_sample_groups(Matrix a, float* packed, long start, long stop) {
  long padded_count = round_up(a.row_count, 32);
  for (long k = start * MASKED_FLOAT_DEPTH; k < stop * MASKED_FLOAT_DEPTH; k += MASKED_FLOAT_DEPTH)
    for (long i = 0; i < padded_count; i += LANES) {
      long lane = i % GROUP_SAMPLES;
      float* group = packed + k * padded_count + (i - lane) * MASKED_FLOAT_DEPTH + lane;
      for (long j = 0; j < MIN(MASKED_FLOAT_DEPTH, a.column_count - k); j += LANES) {
        f32v square[LANES];
        UNROLL for (int n = 0; n < LANES; n++) {
          square[n] = AT(const f32v, get_element(a, MIN(i + n, a.row_count - 1), k + j));
        }
        transpose_vectors(square);
        UNROLL for (int n = 0; n < LANES; n++) AT(f32v, group + (j + n) * GROUP_SAMPLES) = square[n];
      }
    }
}

/* Copy a group's rows of the mask to the output. Append an accumulator for each LANES selected
   outputs, and the first unit of its group, at index end. Return the new end. */
static long append_accumulators(const MaskedFloatProduct* product, long group,
                                Accumulator* accumulators, int32_t* first_units, long end) {
  long first_sample = group * GROUP_SAMPLES, start = end;
  long sample_count = MIN(GROUP_SAMPLES, product->output.row_count - first_sample);
  for (long j = 0; j < product->b.column_count; j += LANES) {
    int32_t cells[(GROUP_SAMPLES + 1) * LANES] ALIGNED;
    long count = 0;
    for (long i = 0; i < sample_count; i++) {
      f32v mask = AT(const f32v, get_element(product->mask, first_sample + i, j));
      i32v is_selected = mask > 0, row_cells = (i32v){EACH_LANE(LANE_INDEX, 0)} + (int)i * LANES;
      AT(f32v, get_element(product->output, first_sample + i, j)) = mask;
      int selected_count = compress_lanes(&is_selected, &row_cells);
      AT(i32v, cells + count) = row_cells, count += selected_count;
    }
    AT(i32v, cells + count) = (i32v){0} - 1;
    for (long i = 0; i < count; i += LANES)
      accumulators[end] = (Accumulator){{0}, AT(i32v, cells + i)}, first_units[end++] = j;
  }
  for (; (end - start) % ACCUMULATOR_COUNT; end++)
    accumulators[end] = (Accumulator){{0}, (i32v){0} - 1}, first_units[end] = first_units[end - 1];
  return end;
}

/* Only the low bits of each index count. */
INLINE f32v select_units(const float* values, i32v indexes) {
#if LANES == 16
  return _mm512_permutexvar_ps((__m512i)indexes, AT(f32v, values));
#elif LANES == 8
  return _mm256_permutevar8x32_ps(AT(f32v, values), (__m256i)indexes);
#else
  f32v selected = {0};
  for (int lane = 0; lane < LANES; lane++) selected[lane] = values[indexes[lane] & (LANES - 1)];
  return selected;
#endif
}

INLINE f32v select_samples(const float* values, i32v indexes) {
#if LANES == 16
  return _mm512_permutex2var_ps(AT(f32v, values), (__m512i)indexes, AT(f32v, values + 16));
#else
  return select_units(values, indexes);
#endif
}

INLINE void advance_accumulators(Accumulator* accumulators, const int32_t* first_units,
                                 const float* a, const float* b, long depth, Prefetcher* cursor) {
  f32v sums[ACCUMULATOR_COUNT];
  i32v samples[ACCUMULATOR_COUNT], units[ACCUMULATOR_COUNT];
  const float* columns[ACCUMULATOR_COUNT];
  UNROLL for (int n = 0; n < ACCUMULATOR_COUNT; n++) {
    sums[n] = accumulators[n].sums, units[n] = accumulators[n].cells;
    samples[n] = units[n] >> LANE_BITS, columns[n] = b + first_units[n] * MASKED_FLOAT_DEPTH;
  }
  for (long k = 0; k < depth * LANES;) {
    advance_prefetcher(cursor);
    for (long stop = k + MASKED_PREFETCH_INTERVAL * LANES; k < stop; k += LANES) {
      UNROLL for (int n = 0; n < ACCUMULATOR_COUNT; n++) {
        f32v factors = select_samples(a + GROUP_SAMPLES / LANES * k, samples[n]);
        sums[n] = multiply_add(factors, select_units(columns[n] + k, units[n]), sums[n]);
      }
    }
  }
  UNROLL for (int n = 0; n < ACCUMULATOR_COUNT; n++) accumulators[n].sums = sums[n];
}

/* Copy depth rows from k of b to packed[unit / LANES][depth][LANES]. Return the largest magnitude
   in each lane. */
static i32v pack_units(Matrix b, long k, long depth, float* packed) {
  i32v peaks = {0};
  for (long j = 0; j < b.column_count; j += LANES)
    for (long i = 0; i < depth; i += LANES) {
      const float* values = b.data + (k + i) * b.row_stride + j * b.column_stride;
      long stride = b.column_stride == 1 ? b.row_stride : b.column_stride;
      f32v square[LANES];
      UNROLL for (int n = 0; n < LANES; n++) square[n] = AT(const f32v, values + n * stride);
      if (b.column_stride != 1) transpose_vectors(square);
      UNROLL for (int n = 0; n < LANES; n++) {
        AT(f32v, packed + j * MASKED_FLOAT_DEPTH + (i + n) * LANES) = square[n];
        peaks = get_maximum(peaks, (i32v)square[n] & INT32_MAX);
      }
    }
  return peaks;
}

/* Write the output, and the largest magnitude of b to *peak. */
static int multiply_masked_float(const MaskedFloatProduct* product, float* peak) {
  Matrix b = product->b, output = product->output;
  long padded_count = round_up(output.row_count, 32), end = 0;
  long group_count = divide_up(output.row_count, GROUP_SAMPLES);
  long capacity = padded_count * b.column_count / LANES + group_count * ACCUMULATOR_COUNT;
  long packed_length = b.column_count * MASKED_FLOAT_DEPTH;
  long size = 4 * packed_length + (sizeof(Accumulator) + 4) * capacity + 8 * group_count;
  float* packed = aligned_alloc(64, round_up(size, 64));
  if (!packed) return OUT_OF_MEMORY;
  Accumulator* accumulators = (Accumulator*)(packed + packed_length);
  long* group_ends = (long*)(accumulators + capacity);
  int32_t* first_units = (int32_t*)(group_ends + group_count);
  for (long group = 0; group < group_count; group++)
    group_ends[group] = end = append_accumulators(product, group, accumulators, first_units, end);
  i32v peaks = {0};
  for (long k = 0; k < b.row_count; k += MASKED_FLOAT_DEPTH) {
    long depth = MIN(MASKED_FLOAT_DEPTH, b.row_count - k), index = 0;
    Prefetcher cursor = create_prefetcher(b, k + depth, 0, MASKED_FLOAT_DEPTH, b.column_count,
                                          end / ACCUMULATOR_COUNT * depth / MASKED_PREFETCH_INTERVAL);
    peaks = get_maximum(peaks, pack_units(b, k, depth, packed));
    for (long group = 0; group < group_count; group++) {
      const float* a = product->a + k * padded_count + group * GROUP_SAMPLES * MASKED_FLOAT_DEPTH;
      for (; index < group_ends[group]; index += ACCUMULATOR_COUNT)
        advance_accumulators(accumulators + index, first_units + index, a, packed, depth, &cursor);
    }
  }
  for (long group = 0, index = 0; group < group_count; group++)
    for (; index < group_ends[group]; index++) {
      const Accumulator* accumulator = &accumulators[index];
      float* tile = get_element(output, group * GROUP_SAMPLES, first_units[index]);
      for (int lane = 0; lane < LANES && accumulator->cells[lane] >= 0; lane++) {
        int cell = accumulator->cells[lane];
        tile[(cell >> LANE_BITS) * output.row_stride + (cell & (LANES - 1))] =
            accumulator->sums[lane] * product->multiplier;
      }
    }
  free(packed);
  *peak = reduce_magnitudes(peaks);
  return 0;
}
