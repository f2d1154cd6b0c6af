/* The int16 product at the positive entries of a mask, as one inner product for each. */
#pragma once
#include "int16_matrix.h"

enum {
  MASK_COLUMNS = SPARSE_UNIT, /* The packed columns that stay in the first-level cache. */
  MASK_GROUP_COUNT = 8,       /* Groups of columns whose outputs stay in the second-level cache. */
  DOT_COUNT = 4,
};

/* Return bit j set where values[j] > 0, for MASK_COLUMNS values. */
INLINE uint32_t find_positive(const float* values) {
  uint32_t bits = 0;
  UNROLL for (int j = 0; j < MASK_COLUMNS; j += LANES) {
    f32v vector = AT(const f32v, values + j);
#if LANES == 16
    bits |= (uint32_t)_mm512_cmp_ps_mask(vector, (f32v){0}, _CMP_GT_OQ) << j;
#elif LANES == 8
    bits |= (uint32_t)_mm256_movemask_ps((f32v)(vector > 0)) << j;
#else
    for (int lane = 0; lane < LANES; lane++) bits |= (uint32_t)(vector[lane] > 0) << (j + lane);
#endif
  }
  return bits;
}

/* Within each 4 lanes, interleave the low (half = 0) or high (half = 2) words or word pairs. */
#define ZIP_WORDS(lane, half) ((lane) / 4 * 4 + (half) + (lane) % 4 / 2 + (lane) % 2 * LANES)
#define ZIP_PAIRS(lane, half) ((lane) / 4 * 4 + (half) + (lane) % 2 + (lane) % 4 / 2 * LANES)
#define ADD_ZIPPED(a, b, index) (SHUFFLE(a, b, index, 0) + SHUFFLE(a, b, index, 2))

/* Return the inner products of row with DOT_COUNT columns in the first lanes. */
INLINE i32v compute_dots(const int32_t* row, const int32_t* const* columns, long pair_count) {
  i32v sums[2][DOT_COUNT];
  UNROLL for (int i = 0; i < DOT_COUNT; i++) sums[0][i] = sums[1][i] = (i32v){0};
  for (long pair = 0; pair < pair_count; pair += 2 * LANES) {
    UNROLL for (int set = 0; set < 2; set++) {
      i32v factors = AT(const i32v, row + pair + set * LANES);
      UNROLL for (int i = 0; i < DOT_COUNT; i++) {
        const i32v* column = (const i32v*)(columns[i] + pair) + set;
        sums[set][i] = accumulate_loaded_pairs(sums[set][i], factors, column);
      }
    }
  }
  UNROLL for (int i = 0; i < DOT_COUNT; i++) sums[0][i] += sums[1][i];
  i32v low = ADD_ZIPPED(sums[0][0], sums[0][1], ZIP_WORDS);
  i32v high = ADD_ZIPPED(sums[0][2], sums[0][3], ZIP_WORDS);
  i32v dots = ADD_ZIPPED(low, high, ZIP_PAIRS);
  if (LANES > 8) dots += SHUFFLE(dots, dots, XOR_LANE, 8);
  if (LANES > 4) dots += SHUFFLE(dots, dots, XOR_LANE, 4);
  return dots;
}

/* Add one block of depth to the outputs of MASK_COLUMNS columns; masks has one word per row. */
static void multiply_masked_group(const Int16Product* product, PackedLines rows,
                                  const uint32_t* masks, long k, long depth, long column,
                                  Prefetcher cursor) {
  int32_t words[MASK_COLUMNS][MAX_PAIR_COUNT] ALIGNED;
  float scales[MASK_COLUMNS];
  Matrix b = product->b, output = product->output;
  long pair_count = round_up(depth / 2, 2 * LANES);
  uint32_t used_columns = 0;
  for (long i = 0; i < output.row_count; i++) used_columns |= masks[i];
  for (; used_columns; used_columns &= used_columns - 1) {
    int j = __builtin_ctz(used_columns);
    /* Zeros here cancel whatever follows a packed row. */
    AT(i32v, words[j] + pair_count - LANES) = (i32v){0};
    scales[j] = quantize_line(b.data + (column + j) * b.column_stride + k, depth, 1, words[j]);
  }
  for (long i = 0; i < output.row_count; i++) {
    float *outputs = get_element(output, i, column), scale = rows.scales[i] * product->multiplier;
    advance_prefetcher(&cursor);
    for (uint32_t bits = masks[i]; bits;) {
      int indices[DOT_COUNT];
      const int32_t* columns[DOT_COUNT];
      float values[DOT_COUNT];
      /* If fewer columns remain, the first is repeated and stored again with the same value. */
      uint32_t first_bits = bits;
      UNROLL for (int n = 0; n < DOT_COUNT; n++, bits &= bits - 1) {
        indices[n] = __builtin_ctz(bits | (first_bits & -(uint32_t)(bits == 0)));
        columns[n] = words[indices[n]];
      }
      i32v dots = compute_dots(rows.words + i * rows.pair_stride, columns, pair_count);
      f32v sums = __builtin_convertvector(dots, f32v);
      UNROLL for (int n = 0; n < DOT_COUNT; n++) {
        values[n] = sums[n] * (scale * scales[indices[n]]) + outputs[indices[n]];
      }
      UNROLL for (int n = 0; n < DOT_COUNT; n++) outputs[indices[n]] = values[n];
    }
  }
}

/* b has contiguous columns, and its sizes are multiples of SPARSE_UNIT. */
static int multiply_masked(const Int16Product* product) {
  Matrix a = product->a, b = product->b;
  long block_depth = get_int16_block_depth(b.row_count), pair_stride = block_depth / 2;
  long block_count = divide_up(b.row_count, block_depth), row_count = round_up(a.row_count, 16);
  long line_count = block_count * row_count;
  int32_t* words =
      aligned_alloc(64, 4 * (line_count * (pair_stride + 1) + MASK_GROUP_COUNT * row_count));
  if (!words) return OUT_OF_MEMORY;
  float* scales = (float*)(words + line_count * pair_stride);
  uint32_t* masks = (uint32_t*)(scales + line_count);
  for (long first = 0; first < b.column_count; first += MASK_GROUP_COUNT * MASK_COLUMNS) {
    long count = MIN(MASK_GROUP_COUNT * MASK_COLUMNS, b.column_count - first);
    for (long i = 0; i < a.row_count; i++) {
      const float* mask = get_element(product->mask, i, first);
      prefetch_range(mask, 16 * product->mask.row_stride, 4 * count);
      memset(get_element(product->output, i, first), 0, 4 * count);
      for (long j = 0; j < count; j += MASK_COLUMNS)
        masks[j / MASK_COLUMNS * row_count + i] = find_positive(mask + j);
    }
    for (long block = 0; block < block_count; block++) {
      long k = block * block_depth, depth = MIN(block_depth, b.row_count - k);
      PackedLines rows = {words + block * row_count * pair_stride, scales + block * row_count,
                          pair_stride};
      if (first == 0) pack_int16_rows(a, k, depth, rows);
      for (long j = 0; j < count; j += MASK_COLUMNS) {
        long next_k = k, next_column = first + j + MASK_COLUMNS;
        if (j + MASK_COLUMNS == count && block + 1 < block_count)
          next_k = k + depth, next_column = first;
        else if (j + MASK_COLUMNS == count)
          next_k = 0;
        multiply_masked_group(
            product, rows, masks + j / MASK_COLUMNS * row_count, k, depth, first + j,
            create_prefetcher(b, next_k, next_column, block_depth, MASK_COLUMNS, a.row_count));
      }
    }
  }
  free(words);
  return 0;
}
