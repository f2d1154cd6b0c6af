/* The matrix product. Each output is sum = fma(a, b, sum) in order of increasing depth, so it
   depends on neither the vector width nor the block sizes. */
#pragma once
#include "kernels.h"
#include "vector.h"

enum {
  TILE_ROWS = 6,
  TILE_VECTORS = LANES == 16 ? 4 : 2,
  TILE_COLUMNS = TILE_VECTORS * LANES,
  HALF_TILE = TILE_COLUMNS / 2,
  BLOCK_AREA = 64 * 1024, /* Floats of b that are packed at a time. */
  PREFETCH_INTERVAL = 32, /* Steps of depth between prefetches. */
  MIN_STREAMED_AREA = 256 * 1024,
};

typedef struct {
  const float *bias;
  int load_output, stream_output, relu;
  float multiplier;
  int prefetch_rows; /* Those of a that the next tile multiplies. */
} TileOptions;

INLINE float *get_packed_column(float *packed, long depth, long column) {
  return packed + column / TILE_COLUMNS * TILE_COLUMNS * depth + column % TILE_COLUMNS;
}

/* Copy depth x column_count values of b into panels of TILE_COLUMNS columns, zero-padded to a
   whole number of half tiles. */
static void pack_columns(float *restrict packed, const float *b, long row_stride,
                         long column_stride, long depth, long column_count) {
  long full_count = column_count / HALF_TILE * HALF_TILE, full_depth = 0;
  if (column_stride == 1) {
    full_depth = depth;
    for (long k = 0; k < depth; k++)
      for (long j = 0; j < full_count; j += HALF_TILE) {
        prefetch_range(b + k * row_stride + j, 32 * row_stride, HALF_TILE * sizeof(float));
        memcpy(get_packed_column(packed, depth, j) + k * TILE_COLUMNS, b + k * row_stride + j,
               HALF_TILE * sizeof(float));
      }
  } else if (row_stride == 1) {
    full_depth = depth / LANES * LANES;
    for (long j = 0; j < full_count; j += LANES) {
      float *panel = get_packed_column(packed, depth, j);
      for (long k = 0; k < full_depth; k += LANES) {
        f32v rows[LANES];
        UNROLL for (int i = 0; i < LANES; i++) rows[i] = AT(f32v, b + (j + i) * column_stride + k);
        transpose_vectors(rows);
        UNROLL for (int i = 0; i < LANES; i++) AT(f32v, panel + (k + i) * TILE_COLUMNS) = rows[i];
      }
    }
  }
  for (long j = 0; j < column_count; j += HALF_TILE)
    for (long k = j < full_count ? full_depth : 0; k < depth; k++) {
      float *row = get_packed_column(packed, depth, j) + k * TILE_COLUMNS;
      memset(row, 0, HALF_TILE * sizeof(float));
      for (long i = 0; i < MIN(HALF_TILE, column_count - j); i++)
        row[i] = b[k * row_stride + (j + i) * column_stride];
    }
}

INLINE void multiply_rows(const int row_count, const int vector_count, long depth, const float *a,
                          long row_stride, long depth_stride, const float *b, float *output,
                          long output_stride, TileOptions options) {
  f32v sums[TILE_ROWS][TILE_VECTORS];
  UNROLL for (int i = 0; i < row_count; i++) {
    UNROLL for (int v = 0; v < vector_count; v++) {
      sums[i][v] =
          options.load_output ? AT(f32v, output + i * output_stride + v * LANES) : (f32v){0};
    }
  }
  for (; depth > 0; depth -= PREFETCH_INTERVAL) {
    if (options.prefetch_rows) {
      UNROLL for (int i = TILE_ROWS; i < 2 * TILE_ROWS; i++) {
        prefetch_range(a, 4 * i * row_stride, 4 * PREFETCH_INTERVAL);
      }
    }
    const float *stop = b + MIN(depth, PREFETCH_INTERVAL) * TILE_COLUMNS;
    for (; b < stop; a += depth_stride, b += TILE_COLUMNS) {
      UNROLL for (int i = 0; i < row_count; i++) {
        f32v factor = broadcast(a[i * row_stride]);
        UNROLL for (int v = 0; v < vector_count; v++) {
          sums[i][v] = multiply_add(factor, AT(f32v, b + v * LANES), sums[i][v]);
        }
      }
    }
  }
  UNROLL for (int i = 0; i < row_count; i++) {
    UNROLL for (int v = 0; v < vector_count; v++) {
      f32v sum = sums[i][v] * options.multiplier;
      if (options.bias) sum += AT(f32v, options.bias + v * LANES);
      if (options.relu) sum = (f32v)((i32v)sum & ~(sum <= 0));
      if (options.stream_output)
        stream_vector(output + i * output_stride + v * LANES, sum);
      else
        AT(f32v, output + i * output_stride + v * LANES) = sum;
    }
  }
}

/* column_count is TILE_COLUMNS or HALF_TILE. */
static void multiply_tile(long row_count, long column_count, long depth, const float *a,
                          long row_stride, long depth_stride, const float *b, float *output,
                          long output_stride, TileOptions options) {
#define TILE_CASE(rows, columns)                                                             \
  if (row_count == rows && column_count == columns)                                          \
  return multiply_rows(rows, columns / LANES, depth, a, row_stride, depth_stride, b, output, \
                       output_stride, options)
#define ROW_CASE(rows)           \
  TILE_CASE(rows, TILE_COLUMNS); \
  TILE_CASE(rows, HALF_TILE)
  ROW_CASE(6);
  ROW_CASE(5);
  ROW_CASE(4);
  ROW_CASE(3);
  ROW_CASE(2);
  ROW_CASE(1);
}

/* Multiply row_count rows of a by one packed block of b. */
static void multiply_panel(long row_count, long depth, const float *a, long row_stride,
                           long depth_stride, const float *packed, long column_count, float *output,
                           long output_stride, TileOptions options) {
  float rows[MAX_BLOCK_DEPTH * 8] ALIGNED;
  if (depth_stride != 1) {
    for (long k = 0; k < depth; k++)
      if (row_stride == 1 && row_count == TILE_ROWS)
        memcpy(rows + 8 * k, a + k * depth_stride, TILE_ROWS * sizeof(float));
      else
        for (long i = 0; i < row_count; i++) rows[8 * k + i] = a[i * row_stride + k * depth_stride];
    a = rows, row_stride = 1, depth_stride = 8;
  }
  for (long j = 0; j < column_count; j += TILE_COLUMNS) {
    long count = MIN(TILE_COLUMNS, column_count - j),
         width = count > HALF_TILE ? TILE_COLUMNS : HALF_TILE;
    options.prefetch_rows = depth_stride == 1 && j + count == column_count;
    if (count == width) {
      multiply_tile(row_count, width, depth, a, row_stride, depth_stride, packed + j * depth,
                    output + j, output_stride, options);
      if (options.bias) options.bias += width;
      continue;
    }
    /* The last, partial tile is computed in a padded copy. */
    float edge[TILE_ROWS][TILE_COLUMNS] = {0}, bias[TILE_COLUMNS] = {0};
    size_t size = count * sizeof(float);
    options.stream_output = 0;
    if (options.bias) options.bias = memcpy(bias, options.bias, size);
    for (long i = 0; options.load_output && i < row_count; i++)
      memcpy(edge[i], output + i * output_stride + j, size);
    multiply_tile(row_count, width, depth, a, row_stride, depth_stride, packed + j * depth, edge[0],
                  TILE_COLUMNS, options);
    for (long i = 0; i < row_count; i++) memcpy(output + i * output_stride + j, edge[i], size);
  }
}

/* Without allows_streaming, the output stays in the cache. */
static int compute_product(const Product *product, int allows_streaming) {
  Matrix a = product->a, b = product->b, output = product->output;
  long block_depth = choose_block_size(b.row_count, MAX_BLOCK_DEPTH, PREFETCH_INTERVAL);
  /* A strided a is copied again for each block of columns, so wider blocks pay. */
  long block_area = a.column_stride == 1 ? BLOCK_AREA : 4 * BLOCK_AREA;
  long block_columns = choose_block_size(b.column_count, block_area / block_depth, TILE_COLUMNS);
  int is_streamed = allows_streaming && block_depth >= b.row_count && !product->accumulate &&
                    a.row_count * b.column_count >= MIN_STREAMED_AREA;
  float *packed = aligned_alloc(64, block_depth * block_columns * sizeof(float));
  if (!packed) return OUT_OF_MEMORY;
  for (long j = 0; j < b.column_count; j += block_columns)
    for (long k = 0; k == 0 || k < b.row_count; k += block_depth) {
      long column_count = MIN(block_columns, b.column_count - j);
      long depth = MIN(block_depth, b.row_count - k);
      int is_last = k + depth == b.row_count;
      TileOptions options = {is_last && product->bias ? product->bias + j : NULL,
                             k > 0 || product->accumulate, is_streamed, is_last && product->relu,
                             is_last ? product->multiplier : 1};
      pack_columns(packed, b.data + k * b.row_stride + j * b.column_stride, b.row_stride,
                   b.column_stride, depth, column_count);
      for (long i = 0; i < a.row_count; i += TILE_ROWS)
        multiply_panel(
            MIN(TILE_ROWS, a.row_count - i), depth, a.data + i * a.row_stride + k * a.column_stride,
            a.row_stride, a.column_stride, packed, column_count,
            output.data + i * output.row_stride + j, output.row_stride, options);
    }
  free(packed);
  return 0;
}

static int multiply_matrices(const Product *product) { return compute_product(product, 1); }
