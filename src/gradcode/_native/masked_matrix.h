/* The int16 product at the positive entries of a mask, as one inner product for each. */
#pragma once
#include "int16_matrix.h"

enum {
  MASK_COLUMNS = 64, /* Packed columns, most of which stay in the first-level cache. */
  DOT_COUNT = 4,
};

typedef float dot_vector VECTOR_OF(4 * DOT_COUNT);

/* Outputs of one row within a group of columns. If there are fewer, the last column repeats. */
typedef struct {
  float sums[DOT_COUNT];
  uint32_t row;
  uint8_t columns[DOT_COUNT];
} DotSet;

/* Return bit j set where values[j] > 0, for SPARSE_UNIT values. */
INLINE uint32_t find_positive(const float* values) {
  uint32_t bits = 0;
  UNROLL for (int j = 0; j < SPARSE_UNIT; j += LANES) {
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
  long pair = 0;
  do {
    UNROLL for (int set = 0; set < 2; set++) {
      i32v factors = AT(const i32v, row + pair + set * LANES);
      UNROLL for (int i = 0; i < DOT_COUNT; i++) {
        const i32v* column = (const i32v*)(columns[i] + pair) + set;
        sums[set][i] = accumulate_loaded_pairs(sums[set][i], factors, column);
      }
    }
  } while ((pair += 2 * LANES) < pair_count);
  UNROLL for (int i = 0; i < DOT_COUNT; i++) sums[0][i] += sums[1][i];
  i32v low = ADD_ZIPPED(sums[0][0], sums[0][1], ZIP_WORDS);
  i32v high = ADD_ZIPPED(sums[0][2], sums[0][3], ZIP_WORDS);
  i32v dots = ADD_ZIPPED(low, high, ZIP_PAIRS);
  if (LANES > 8) dots += SHUFFLE(dots, dots, XOR_LANE, 8);
  if (LANES > 4) dots += SHUFFLE(dots, dots, XOR_LANE, 4);
  return dots;
}

/* The positive entries of the mask in column_count columns from column. */
typedef struct {
  DotSet *start, *stop;
  long column, column_count;
  uint64_t used_columns;
} MaskGroup;

static MaskGroup list_dot_sets(Matrix mask, long column, DotSet* sets) {
  MaskGroup group = {sets, sets, column, MIN(MASK_COLUMNS, mask.column_count - column)};
  for (long i = 0; i < mask.row_count; i++) {
    const float* values = get_element(mask, i, column);
    prefetch_range(values, 32 * mask.row_stride, 4 * MASK_COLUMNS);
    uint64_t bits = 0;
    for (long j = 0; j < group.column_count; j += SPARSE_UNIT)
      bits |= (uint64_t)find_positive(values + j) << j;
    group.used_columns |= bits;
    uint64_t last_bit = UINT64_C(1) << (63 - __builtin_clzll(bits | 1));
    for (; bits; group.stop++) {
      *group.stop = (DotSet){.row = i};
      UNROLL for (int n = 0; n < DOT_COUNT; n++, bits &= bits - 1) {
        group.stop->columns[n] = __builtin_ctzll(bits | last_bit);
      }
    }
  }
  return group;
}

/* Add one block of depth to the sums of group. */
static void multiply_masked_group(const MaskedProduct* product, PackedLines rows, MaskGroup group,
                                  long k, long depth, Prefetcher cursor) {
  int32_t words[MASK_COLUMNS][MAX_PAIR_COUNT] ALIGNED;
  float scales[MASK_COLUMNS];
  Matrix b = product->b;
  long pair_count = round_up(depth / 2, 2 * LANES);
  for (uint64_t bits = group.used_columns; bits; bits &= bits - 1) {
    int j = __builtin_ctzll(bits);
    /* Zeros here cancel whatever follows a packed row. */
    AT(i32v, words[j] + pair_count - LANES) = (i32v){0};
    scales[j] = quantize_line(get_column(b, k, group.column + j), depth, 1, words[j]);
  }
  for (DotSet* set = group.start; set < group.stop; set++) {
    advance_prefetcher(&cursor);
    const int32_t* columns[DOT_COUNT];
    dot_vector column_scales, sums;
    UNROLL for (int n = 0; n < DOT_COUNT; n++) {
      columns[n] = words[set->columns[n]], column_scales[n] = scales[set->columns[n]];
    }
    i32v dots = compute_dots(rows.words + set->row * rows.pair_stride, columns, pair_count);
    f32v converted = __builtin_convertvector(dots, f32v);
    memcpy(&sums, &converted, sizeof sums);
    float row_scale = rows.scales[set->row] * product->multiplier;
    AT(dot_vector, set->sums) += sums * (row_scale * column_scales);
  }
}

static void store_masked_group(Matrix output, MaskGroup group) {
  const DotSet* set = group.start;
  for (long i = 0; i < output.row_count; i++) {
    float* values = get_element(output, i, group.column);
    prefetch_range(values, 32 * output.row_stride, 4 * MASK_COLUMNS);
    memset(values, 0, 4 * group.column_count);
    for (; set < group.stop && set->row == i; set++) {
      UNROLL for (int n = 0; n < DOT_COUNT; n++) values[set->columns[n]] = set->sums[n];
    }
  }
}

/* The words of all blocks of depth come first, then their scales. */
INLINE PackedLines get_packed_block(const PackedRows* a, long block) {
  long block_depth = get_int16_block_depth(a->depth), row_count = round_up(a->row_count, 16);
  long block_size = row_count * block_depth / 2;
  float* scales = (float*)(a->data + divide_up(a->depth, block_depth) * block_size);
  return (PackedLines){a->data + block * block_size, scales + block * row_count, block_depth / 2};
}

/* Pack the blocks of depth from start to stop. */
static void pack_rows(Matrix a, const PackedRows* packed, long start, long stop) {
  long block_depth = get_int16_block_depth(packed->depth);
  for (long block = start, k = start * block_depth; block < stop; block++, k += block_depth)
    pack_int16_rows(a, k, MIN(block_depth, packed->depth - k), get_packed_block(packed, block));
}

/* b has contiguous columns, and its sizes are multiples of SPARSE_UNIT. */
static int multiply_masked(const MaskedProduct* product) {
  Matrix b = product->b;
  long block_depth = get_int16_block_depth(b.row_count);
  DotSet* sets = malloc(product->a.row_count * MASK_COLUMNS / DOT_COUNT * sizeof(DotSet));
  if (!sets) return OUT_OF_MEMORY;
  for (long j = 0; j < b.column_count; j += MASK_COLUMNS) {
    MaskGroup group = list_dot_sets(product->mask, j, sets);
    for (long k = 0; k < b.row_count; k += block_depth) {
      long depth = MIN(block_depth, b.row_count - k), is_last = k + depth == b.row_count;
      Prefetcher cursor = create_prefetcher(b, is_last ? 0 : k + depth, j + is_last * MASK_COLUMNS,
                                            block_depth, MASK_COLUMNS, group.stop - group.start);
      multiply_masked_group(product, get_packed_block(&product->a, k / block_depth), group, k,
                            depth, cursor);
    }
    store_masked_group(product->output, group);
  }
  free(sets);
  return 0;
}
