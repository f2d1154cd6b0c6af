/* The float32 product of matrix.h, computed only for the active units of each sample. A lane belongs
   to one unit, and a permutation selects one of that unit's active samples from a group of
   GROUP_SAMPLES, so each sum keeps the dense order (journal/design/sparse-products.md). */
#pragma once
#include "factored_matrix.h"

enum {
  GROUP_SAMPLES = LANES == 16 ? 32 : LANES,
  ACCUMULATOR_COUNT = LANES == 16 ? 8 : 6, /* That are in registers together. */
};

typedef struct {
  f32v sums;
  i32v samples; /* Within the group, or negative for an unused lane. */
} Accumulator;

/* Set bit sample % 32 of bits[sample / 32][unit] where mask > 0, and count each unit's set bits.
   Both outputs must be zero. */
static void pack_mask(Matrix mask, uint32_t* bits, int32_t* counts) {
  for (long i = 0; i < mask.row_count; i++)
    for (long j = 0; j < mask.column_count; j += LANES) {
      i32v is_active = AT(const f32v, get_element(mask, i, j)) > 0;
      AT(u32v, bits + i / 32 * mask.column_count + j) |= (u32v)is_active & 1u << i % 32;
      AT(i32v, counts + j) -= is_active;
    }
}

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

/* Append the accumulators of a group and their first units at index end, and return the new end. */
static long append_accumulators(const MaskedFloatProduct* product, long group,
                                Accumulator* accumulators, int32_t* first_units, long end) {
  const Accumulator unused = {{0}, (i32v){0} - 1};
  long first_sample = group * GROUP_SAMPLES;
  long sample_count = MIN(GROUP_SAMPLES, product->output.row_count - first_sample);
  const uint32_t* words = product->mask_bits + first_sample / 32 * product->b.column_count;
  for (long j = 0; j < product->unit_count; j += LANES)
    for (long lane = 0, start = end; lane < MIN(LANES, product->unit_count - j); lane++) {
      uint32_t bits = words[product->units[j + lane]] >> first_sample % 32;
      bits &= (1UL << sample_count) - 1;
      for (long index = start; bits; bits &= bits - 1, index++) {
        if (index == end) accumulators[end] = unused, first_units[end++] = j;
        accumulators[index].samples[lane] = __builtin_ctz(bits);
      }
    }
  for (; end % ACCUMULATOR_COUNT; end++)
    accumulators[end] = unused, first_units[end] = first_units[end - 1];
  return end;
}

INLINE f32v select_samples(const float* values, i32v samples) {
#if LANES == 16
  return _mm512_permutex2var_ps(AT(f32v, values), (__m512i)samples, AT(f32v, values + 16));
#elif LANES == 8
  return _mm256_permutevar8x32_ps(AT(f32v, values), (__m256i)samples);
#else
  f32v selected = {0};
  for (int lane = 0; lane < LANES; lane++) selected[lane] = values[samples[lane] & (LANES - 1)];
  return selected;
#endif
}

INLINE void advance_accumulators(Accumulator* accumulators, const int32_t* first_units,
                                 const float* a, const float* b, long depth) {
  f32v sums[ACCUMULATOR_COUNT];
  i32v samples[ACCUMULATOR_COUNT];
  const float* columns[ACCUMULATOR_COUNT];
  UNROLL for (int n = 0; n < ACCUMULATOR_COUNT; n++) {
    sums[n] = accumulators[n].sums, samples[n] = accumulators[n].samples;
    columns[n] = b + first_units[n] * MASKED_FLOAT_DEPTH;
  }
  for (long k = 0; k < depth * LANES; k += LANES) {
    UNROLL for (int n = 0; n < ACCUMULATOR_COUNT; n++) {
      f32v factors = select_samples(a + GROUP_SAMPLES / LANES * k, samples[n]);
      sums[n] = multiply_add(factors, AT(const f32v, columns[n] + k), sums[n]);
    }
  }
  UNROLL for (int n = 0; n < ACCUMULATOR_COUNT; n++) accumulators[n].sums = sums[n];
}

/* Copy depth rows from k of the units' columns to packed[unit / LANES][depth][LANES]. Return the
   largest magnitude in each lane. */
static i32v pack_units(const MaskedFloatProduct* product, long k, long depth, float* packed) {
  i32v peaks = {0};
  for (long j = 0; j < product->unit_count; j += LANES) {
    const float* columns[LANES];
    for (int n = 0; n < LANES; n++)
      columns[n] = get_column(product->b, k, product->units[MIN(j + n, product->unit_count - 1)]);
    for (long i = 0; i < depth; i += LANES) {
      f32v square[LANES];
      UNROLL for (int n = 0; n < LANES; n++) square[n] = AT(const f32v, columns[n] + i);
      transpose_vectors(square);
      UNROLL for (int n = 0; n < LANES; n++) {
        AT(f32v, packed + j * MASKED_FLOAT_DEPTH + (i + n) * LANES) = square[n];
        peaks = get_maximum(peaks, (i32v)square[n] & INT32_MAX);
      }
    }
  }
  return peaks;
}

/* Write the active outputs of the units, and the largest magnitude in their columns to *peak. */
static int multiply_masked_float(const MaskedFloatProduct* product, float* peak) {
  Matrix b = product->b, output = product->output;
  long unit_count = product->unit_count, padded_count = round_up(output.row_count, 32);
  long group_count = divide_up(output.row_count, GROUP_SAMPLES), end = 0;
  long capacity = padded_count * divide_up(unit_count, LANES) + group_count * ACCUMULATOR_COUNT;
  long packed_length = round_up(unit_count, LANES) * MASKED_FLOAT_DEPTH;
  long size = 4 * packed_length + (sizeof(Accumulator) + 4) * capacity + 8 * group_count;
  float* packed = aligned_alloc(64, round_up(size, 64));
  if (!packed) return OUT_OF_MEMORY;
  Accumulator* accumulators = (Accumulator*)(packed + packed_length);
  long* group_ends = (long*)(accumulators + capacity);
  int32_t* first_units = (int32_t*)(group_ends + group_count);
  for (long group = 0; group < group_count; group++)
    group_ends[group] = end = append_accumulators(product, group, accumulators, first_units, end);
  i32v peaks = {0};
  for (long j = 0; !end && j < unit_count; j++)
    for (long k = 0; k < b.row_count; k += LANES)
      peaks = get_maximum(peaks, load_magnitudes(get_column(b, k, product->units[j])));
  for (long k = 0; end && k < b.row_count; k += MASKED_FLOAT_DEPTH) {
    long depth = MIN(MASKED_FLOAT_DEPTH, b.row_count - k), index = 0, prefetched_count = 0;
    peaks = get_maximum(peaks, pack_units(product, k, depth, packed));
    for (long group = 0; group < group_count; group++) {
      const float* a = product->a + k * padded_count + group * GROUP_SAMPLES * MASKED_FLOAT_DEPTH;
      for (; index < group_ends[group]; index += ACCUMULATOR_COUNT) {
        while (prefetched_count * end < (index + ACCUMULATOR_COUNT) * unit_count)
          prefetch_range(get_column(b, k, product->units[prefetched_count++]),
                         4 * MASKED_FLOAT_DEPTH, 4 * MASKED_FLOAT_DEPTH);
        advance_accumulators(accumulators + index, first_units + index, a, packed, depth);
      }
    }
  }
  for (long group = 0, index = 0; group < group_count; group++)
    for (; index < group_ends[group]; index++)
      for (int lane = 0; lane < LANES; lane++) {
        if (accumulators[index].samples[lane] < 0) continue;
        long sample = group * GROUP_SAMPLES + accumulators[index].samples[lane];
        *get_element(output, sample, product->units[first_units[index] + lane]) =
            accumulators[index].sums[lane] * product->multiplier;
      }
  free(packed);
  *peak = reduce_magnitudes(peaks);
  return 0;
}
