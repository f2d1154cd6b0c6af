/* The block-scaled int16 matrix product (journal/design/integer-matrix-product.md). The sum over a block
   of depth is an exact integer. Blocks depend only on the depth, and are scaled and added in
   increasing order, so the result depends on neither the vector width nor the other block sizes. */
#pragma once
#include "int16_packing.h"
#include "prefetcher.h"

enum { PAIR_INTERVAL = 32 }; /* Pairs of depth between prefetches. */

typedef int32_t TileSums[TILE_ROWS][TILE_COLUMNS];

INLINE void sum_rows(const int row_count, const int vector_count, long pair_count, const int32_t* a,
                     long row_stride, const int32_t* b, TileSums output, Prefetcher* cursor) {
  i32v sums[TILE_ROWS][TILE_VECTORS];
  UNROLL for (int i = 0; i < row_count; i++) {
    UNROLL for (int v = 0; v < vector_count; v++) sums[i][v] = (i32v){0};
  }
  do {
    advance_prefetcher(cursor);
    /* The rows of the next tile follow these rows in memory. */
    UNROLL for (int i = TILE_ROWS; i < 2 * TILE_ROWS; i++)
        prefetch_range(a, 4 * i * row_stride, 4 * PAIR_INTERVAL);
    const int32_t* stop = a + MIN(pair_count, PAIR_INTERVAL);
    do {
      i32v columns[TILE_VECTORS];
      UNROLL for (int v = 0; v < vector_count; v++) columns[v] = AT(const i32v, b + v * LANES);
      UNROLL for (int i = 0; i < row_count; i++) {
        i32v factor = (i32v){0} + a[i * row_stride];
        UNROLL for (int v = 0; v < vector_count; v++) {
          sums[i][v] = accumulate_pairs(sums[i][v], factor, columns[v]);
        }
      }
      b += TILE_COLUMNS;
    } while (++a < stop);
  } while ((pair_count -= PAIR_INTERVAL) > 0);
  UNROLL for (int i = 0; i < row_count; i++) {
    UNROLL for (int v = 0; v < vector_count; v++) AT(i32v, output[i] + v * LANES) = sums[i][v];
  }
}

/* pair_count is positive. row_count is rounded up to an even number, which a's padding covers. */
static __attribute__((noinline)) void sum_tile(long row_count, long column_count, long pair_count,
                                               const int32_t* a, long row_stride, const int32_t* b,
                                               TileSums output, Prefetcher* cursor) {
#define SUM_CASE(rows, vectors)                                                \
  if (row_count <= rows && column_count <= MIN(vectors, TILE_VECTORS) * LANES) \
  return sum_rows(rows, MIN(vectors, TILE_VECTORS), pair_count, a, row_stride, b, output, cursor)
#define SUM_CASES(rows) \
  SUM_CASE(rows, 1);    \
  SUM_CASE(rows, 2);    \
  SUM_CASE(rows, 3);    \
  SUM_CASE(rows, 4)
  SUM_CASES(2);
  SUM_CASES(4);
  SUM_CASES(6);
}

/* The operations that turn the integer sums of one block of depth into outputs. */
typedef struct {
  Matrix output, addend, mask;
  float multiplier;
  int relu, stream_output;
} Epilogue;

INLINE float* get_element(Matrix matrix, long row, long column) {
  return matrix.data + row * matrix.row_stride + column;
}

/* The same for a matrix with contiguous columns. */
INLINE float* get_column(Matrix matrix, long row, long column) {
  return matrix.data + column * matrix.column_stride + row;
}

#define FOR_EACH_VECTOR UNROLL for (int v = 0; v < TILE_VECTORS; v++)

/* Return width values of a row. A partial row is copied into buffer, which has TILE_COLUMNS. */
INLINE const f32v* load_row(const float* values, long width, float* buffer) {
  return (const f32v*)(width == TILE_COLUMNS ? values : memcpy(buffer, values, 4 * width));
}

INLINE void store_tile(const Epilogue* epilogue, long row, long column, long height, long width,
                       TileSums sums, const float* row_scales, const float* column_scales) {
  Epilogue options = *epilogue;
  float buffer[TILE_COLUMNS] = {0};
  f32v scales[TILE_VECTORS], values[TILE_VECTORS];
  const f32v* source = load_row(column_scales, width, buffer);
  FOR_EACH_VECTOR scales[v] = source[v];
  for (long i = 0; i < height; i++) {
    float row_scale = row_scales[i] * options.multiplier;
    FOR_EACH_VECTOR {
      values[v] = __builtin_convertvector(AT(i32v, sums[i] + v * LANES), f32v);
      values[v] *= row_scale * scales[v];
    }
    if (options.addend.data) {
      source = load_row(get_element(options.addend, row + i, column), width, buffer);
      FOR_EACH_VECTOR values[v] += source[v];
    }
    if (options.relu) FOR_EACH_VECTOR values[v] = (f32v)((i32v)values[v] & ~(values[v] <= 0));
    if (options.mask.data) {
      source = load_row(get_element(options.mask, row + i, column), width, buffer);
      FOR_EACH_VECTOR values[v] *= (f32v)((source[v] > 0) & (i32v)broadcast(1));
    }
    float* output = get_element(options.output, row + i, column);
    if (width < TILE_COLUMNS) {
      FOR_EACH_VECTOR AT(f32v, buffer + v * LANES) = values[v];
      memcpy(output, buffer, 4 * width);
    } else if (options.stream_output) {
      FOR_EACH_VECTOR stream_vector(output + v * LANES, values[v]);
    } else {
      FOR_EACH_VECTOR AT(f32v, output + v * LANES) = values[v];
    }
  }
}

INLINE void prefetch_tile(Matrix matrix, long row, long column) {
  if (!matrix.data) return;
  UNROLL for (int i = 0; i < TILE_ROWS; i++) {
    prefetch_range(get_element(matrix, row, column), 4 * i * matrix.row_stride, 4 * TILE_COLUMNS);
  }
}

/* Multiply all packed rows by the packed columns, which start at first_column of the output. */
static void multiply_packed(PackedLines rows, PackedLines columns, long depth, long first_column,
                            long column_count, Epilogue epilogue, Prefetcher* cursor) {
  TileSums sums ALIGNED = {0};
  for (long row = 0; row < epilogue.output.row_count; row += TILE_ROWS)
    for (long j = 0; j < column_count; j += TILE_COLUMNS) {
      long height = MIN(TILE_ROWS, epilogue.output.row_count - row);
      long width = MIN(TILE_COLUMNS, column_count - j), column = first_column + j;
      prefetch_tile(epilogue.addend, row, column), prefetch_tile(epilogue.mask, row, column);
      if (depth)
        sum_tile(height, width, divide_up(depth, 2), rows.words + row * rows.pair_stride,
                 rows.pair_stride, get_column_word(columns, j, 0, TILE_COLUMNS), sums, cursor);
      const float *row_scales = rows.scales + row, *column_scales = columns.scales + j;
      if (width == TILE_COLUMNS) /* A constant width removes the copies of partial rows. */
        store_tile(&epilogue, row, column, height, TILE_COLUMNS, sums, row_scales, column_scales);
      else
        store_tile(&epilogue, row, column, height, width, sums, row_scales, column_scales);
    }
}

static int multiply_int16(const Int16Product* product) {
  Matrix a = product->a, b = product->b;
  long block_depth = get_int16_block_depth(b.row_count);
  long block_count = divide_up(MAX(b.row_count, 1), block_depth), pair_stride = block_depth / 2;
  long block_columns = choose_strip_size(b.column_count, block_depth);
  long padded_row_count = round_up(a.row_count, 16);
  long interval_count = divide_up(a.row_count, TILE_ROWS) * block_columns / TILE_COLUMNS *
                        pair_stride / PAIR_INTERVAL;
  int is_streamed = block_count == 1 && !product->addend.data &&
                    a.row_count * b.column_count >= MIN_STREAMED_AREA;
  /* All of a is packed once, followed by one block of b at a time. */
  long line_count = block_count * padded_row_count + block_columns;
  int32_t* words = aligned_alloc(64, round_up(line_count * (pair_stride + 1) * 4, 64));
  if (!words) return OUT_OF_MEMORY;
  float* scales = (float*)(words + line_count * pair_stride);
#define GET_BLOCK(block)                                                                  \
  (PackedLines) {                                                                         \
    words + (block) * padded_row_count *pair_stride, scales + (block) * padded_row_count, \
        pair_stride                                                                       \
  }
  for (long j = 0; j < b.column_count; j += block_columns)
    for (long block = 0; block < block_count; block++) {
      long k = block * block_depth, depth = MIN(block_depth, b.row_count - k);
      long column_count = MIN(block_columns, b.column_count - j);
      int is_last = block == block_count - 1;
      Epilogue epilogue = {product->output,
                           block ? product->output : product->addend,
                           is_last ? product->mask : (Matrix){0},
                           product->multiplier,
                           is_last && product->relu,
                           is_streamed};
      Prefetcher cursor =
          create_prefetcher(b, is_last ? 0 : k + depth, is_last ? j + column_count : j, block_depth,
                            block_columns, interval_count);
      if (j == 0) pack_int16_rows(a, k, depth, GET_BLOCK(block));
      pack_int16_columns(b, k, depth, j, column_count, GET_BLOCK(block_count));
      multiply_packed(GET_BLOCK(block), GET_BLOCK(block_count), depth, j, column_count, epilogue,
                      &cursor);
    }
  free(words);
  return 0;
}
