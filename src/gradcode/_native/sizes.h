/* Block sizes and the sizes of packed operands, which are the same for every instruction set. */
#pragma once
#include "kernels.h"

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

enum {
  MAX_BLOCK_DEPTH = 512,
  DEPTH_UNIT = 32, /* Blocks of an int16 product are multiples of this; it defines the result. */
  SPARSE_UNIT =
      32, /* The weight matrix of a sparse product has sizes that are multiples of this. */
  SPARSE_TILE_ROWS = 64,
  SPARSE_PANEL_COLUMNS = 64,
  SPARSE_FLOAT_DEPTH = 64, /* A float32 panel of this depth fits in the first-level cache. */
  FLOAT_FACTOR_DEPTH = 160, /* The same for a panel of SPARSE_PANEL_COLUMNS columns. */
  DEEP_FLOAT_DEPTH = 192,   /* The rows of the most active units still fit. */
  MASKED_FLOAT_DEPTH = 128,
  SCREEN_PANEL_COLUMNS = 64,
  SCREEN_SLACK_DIVISOR = 4,
  MAX_SCREEN_DEPTH = 16384, /* The margin of screening.h covers its own rounding up to here. */
};

static inline long divide_up(long value, long divisor) { return (value + divisor - 1) / divisor; }

static inline long round_up(long value, long unit) { return divide_up(value, unit) * unit; }

/* In bytes, of length values in the format of update.h. */
static inline long get_update_size(long length, long bits) {
  return length / BLOCK_LENGTH * (4 + BLOCK_LENGTH / 8 * bits);
}

/* Return the size of the fewest near-equal blocks of at most limit, in multiples of unit. */
static inline long choose_block_size(long size, long limit, long unit) {
  size = MAX(size, 1);
  return round_up(divide_up(size, divide_up(size, limit / unit * unit)), unit);
}

static inline long get_int16_block_depth(long depth) {
  return choose_block_size(depth, MAX_BLOCK_DEPTH, DEPTH_UNIT);
}

static inline int is_float_product_format(int format) {
  return format == SPARSE_FLOAT || format == SPARSE_FLOAT_DEEP;
}

static inline long get_sparse_block_depth(const SparseMatrix *a) {
  if (a->format == SPARSE_FLOAT_FACTOR) return choose_block_size(a->depth, FLOAT_FACTOR_DEPTH, 16);
  if (a->format == SPARSE_FLOAT_DEEP) return DEEP_FLOAT_DEPTH;
  return a->format == SPARSE_INT16 ? get_int16_block_depth(a->depth) : SPARSE_FLOAT_DEPTH;
}

static inline long count_sparse_blocks(const SparseMatrix *a) {
  return divide_up(a->depth, get_sparse_block_depth(a));
}

static inline long count_sparse_tiles(const SparseMatrix *a) {
  return count_sparse_blocks(a) * divide_up(a->row_count, SPARSE_TILE_ROWS);
}

/* In entries. It includes slack for whole-vector stores. */
static inline long get_sparse_tile_capacity(const SparseMatrix *a) {
  return SPARSE_TILE_ROWS * get_sparse_block_depth(a) + 32;
}

/* In bytes: a scale and an end per row, and a value and an offset per entry. */
static inline long get_sparse_tile_size(const SparseMatrix *a) {
  return 6 * SPARSE_TILE_ROWS + (a->format == SPARSE_INT16 ? 4 : 6) * get_sparse_tile_capacity(a);
}

/* In bytes: one block of depth of the factor that a multiplies, with its scales if it is int16. */
static inline long get_panel_size(const SparseMatrix *a) {
  if (a->format != SPARSE_INT16) return SPARSE_PANEL_COLUMNS * 4 * get_sparse_block_depth(a);
  return SPARSE_PANEL_COLUMNS * (4 + 2 * get_sparse_block_depth(a));
}

static inline long get_factored_row_count(const FactoredMatrix *matrix) {
  return matrix->is_transposed ? matrix->column_count : matrix->a.row_count;
}

static inline long get_factored_row_length(const FactoredMatrix *matrix) {
  return matrix->is_transposed ? matrix->a.row_count : matrix->column_count;
}
