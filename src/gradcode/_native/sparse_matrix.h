/* Products that skip the zeros of a ReLU layer (journal/design/sparse-products.md). On finite operands
   they give the values of matrix.h and int16_matrix.h: a zero term changes no sum. */
#pragma once
#include "compaction.h"
#include "int16_panel.h"

enum {
  /* Alternate pairs of entries add to separate sums, so that 8 additions are in flight. */
  SUM_SET_COUNT = PANEL_VECTORS < 8 ? 2 : 1,
  FLOAT_PANEL_VECTORS = 8,
  FLOAT_PANEL_COLUMNS = FLOAT_PANEL_VECTORS * LANES,
  FLOAT_OFFSET_UNIT = 8,
  FLOAT_SUM_ROWS = 512, /* Their sums for one panel stay in the second-level cache. */
};

/* The nonzero values of SPARSE_TILE_ROWS rows within one block of depth. A value's offset is that
   of the matching row in a panel of b, in bytes for int16 and else in FLOAT_OFFSET_UNIT bytes. */
typedef struct {
  float* scales;
  uint16_t* ends; /* The index after each row's last entry. */
  uint16_t* offsets;
  void* values; /* float32 or int16. */
  long row_count;
} SparseTile;

INLINE SparseTile get_sparse_tile(const SparseMatrix* a, long block, long row) {
  long index = block * divide_up(a->row_count, SPARSE_TILE_ROWS) + row / SPARSE_TILE_ROWS;
  SparseTile tile = {(float*)(a->data + index * get_sparse_tile_size(a))};
  tile.ends = (uint16_t*)(tile.scales + SPARSE_TILE_ROWS);
  tile.offsets = tile.ends + SPARSE_TILE_ROWS;
  tile.values = tile.offsets + get_sparse_tile_capacity(a);
  tile.row_count = MIN(SPARSE_TILE_ROWS, a->row_count - row);
  return tile;
}

/* Append the nonzero values to tile at index end, and return the new end. count is a multiple of
   LANES. Up to LANES entries after the end are overwritten. */
INLINE long append_nonzeros(SparseTile tile, long end, const void* source, long count,
                            const int format) {
  const int is_int16 = format == SPARSE_INT16;
  const int panel_row_size =
      (format == SPARSE_FLOAT ? FLOAT_PANEL_COLUMNS : SPARSE_PANEL_COLUMNS) * (is_int16 ? 2 : 4) /
      (is_int16 ? 1 : FLOAT_OFFSET_UNIT);
  i32v all_offsets = (i32v){EACH_LANE(LANE_INDEX, 0)} * panel_row_size;
  for (long k = 0; k < count; k += LANES, all_offsets += LANES * panel_row_size) {
    i32v offsets = all_offsets;
    i32v values = is_int16 ? load_halves((const uint16_t*)source + k)
                           : AT(const i32v, (const float*)source + k);
    if (!is_int16) values &= values != INT32_MIN; /* -0 is skipped too. */
    int nonzero_count = compress_lanes(&values, &offsets);
    store_halves(tile.offsets + end, offsets);
    if (is_int16)
      store_halves((uint16_t*)tile.values + end, values);
    else
      AT(i32v, (float*)tile.values + end) = values;
    end += nonzero_count;
  }
  return end;
}

/* Pack depth columns from k of rows, which has contiguous columns, as SPARSE_FLOAT_FACTOR. */
static void pack_factor_tile(Matrix rows, long k, long depth, SparseTile tile) {
  float lines[LANES][FLOAT_FACTOR_DEPTH] ALIGNED;
  for (long i = 0, end = 0; i < tile.row_count; i += LANES) {
    for (long j = 0; j < depth; j += LANES) {
      f32v square[LANES];
      UNROLL for (int n = 0; n < LANES; n++) {
        square[n] = j + n < depth ? AT(f32v, get_column(rows, i, k + j + n)) : (f32v){0};
      }
      transpose_vectors(square);
      UNROLL for (int n = 0; n < LANES; n++) AT(f32v, lines[n] + j) = square[n];
    }
    for (int n = 0; n < LANES; n++) {
      end = append_nonzeros(tile, end, lines[n], round_up(depth, LANES), SPARSE_FLOAT_FACTOR);
      tile.ends[i + n] = end;
    }
  }
}

/* Pack the tiles from start to stop, numbered along the depth first. */
static void pack_sparse_tiles(Matrix a, const SparseMatrix* packed, long start, long stop) {
  int32_t pairs[SPARSE_TILE_ROWS * MAX_PAIR_COUNT] ALIGNED;
  long block_depth = get_sparse_block_depth(packed), block_count = count_sparse_blocks(packed);
  for (long index = start; index < stop; index++) {
    long block = index % block_count, row = index / block_count * SPARSE_TILE_ROWS;
    long k = block * block_depth, depth = MIN(block_depth, a.column_count - k), end = 0;
    SparseTile tile = get_sparse_tile(packed, block, row);
    Matrix rows = a;
    rows.data += row * a.row_stride, rows.row_count = tile.row_count;
    if (packed->format == SPARSE_FLOAT_FACTOR) {
      pack_factor_tile(rows, k, depth, tile);
      continue;
    }
    if (packed->format == SPARSE_INT16)
      pack_int16_rows(rows, k, depth, (PackedLines){pairs, tile.scales, block_depth / 2});
    for (long i = 0; i < tile.row_count; i++) {
      if (packed->format == SPARSE_INT16) {
        const int32_t* values = pairs + i * block_depth / 2;
        end = append_nonzeros(tile, end, values, round_up(depth, LANES), SPARSE_INT16);
        for (; end % (2 * SUM_SET_COUNT); end++)
          tile.offsets[end] = ((uint16_t*)tile.values)[end] = 0;
      } else {
        const float* values = get_element(rows, i, k);
        prefetch_range(values, 4 * block_depth, 4 * block_depth);
        end = append_nonzeros(tile, end, values, depth, SPARSE_FLOAT);
      }
      tile.ends[i] = end;
    }
  }
}

/* Multiply tile by a panel of vector_count vectors. Each sum starts from output if is_continued. */
INLINE void multiply_float_tile(const int vector_count, SparseTile tile, const float* panel,
                                float* output, long output_stride, int is_continued,
                                Prefetcher* cursor) {
  for (long i = 0, entry = 0; i < tile.row_count; i++, output += output_stride) {
    advance_prefetcher(cursor);
    f32v sums[FLOAT_PANEL_VECTORS];
    UNROLL for (int v = 0; v < vector_count; v++) {
      sums[v] = is_continued ? AT(f32v, output + v * LANES) : (f32v){0};
    }
    for (long end = tile.ends[i]; entry < end; entry++) {
      const f32v* row =
          (const f32v*)((const char*)panel + (long)tile.offsets[entry] * FLOAT_OFFSET_UNIT);
      f32v factor = broadcast(((const float*)tile.values)[entry]);
      UNROLL for (int v = 0; v < vector_count; v++) sums[v] = multiply_add(factor, row[v], sums[v]);
    }
    UNROLL for (int v = 0; v < vector_count; v++) AT(f32v, output + v * LANES) = sums[v];
  }
}

/* Return the largest lane of magnitudes from load_magnitudes, or NaN if there is one. */
INLINE float reduce_magnitudes(i32v magnitudes) {
  int32_t peak = 0;
  for (int lane = 0; lane < LANES; lane++) peak = MAX(peak, magnitudes[lane]);
  return get_float(peak);
}

/* Copy depth rows from k and count columns of b, which has contiguous rows or columns. Return the
   largest magnitude in each lane. */
static i32v pack_float_panel(Matrix b, long k, long depth, long column, long count,
                             float (*panel)[FLOAT_PANEL_COLUMNS]) {
  i32v peaks = {0};
  if (b.column_stride == 1) {
    for (long i = 0; i < depth; i++)
      for (long j = 0; j < count; j += LANES) {
        const float* values = b.data + (k + i) * b.row_stride + column + j;
        peaks = get_maximum(peaks, load_magnitudes(values));
        AT(f32v, panel[i] + j) = AT(const f32v, values);
      }
    return peaks;
  }
  for (long j = 0; j < count; j += LANES)
    for (long i = 0; i < depth; i += LANES) {
      f32v square[LANES];
      const float* values = get_column(b, k + i, column + j);
      UNROLL for (int n = 0; n < LANES; n++) square[n] = AT(f32v, values + n * b.column_stride);
      transpose_vectors(square);
      UNROLL for (int n = 0; n < LANES; n++) {
        AT(f32v, panel[i + n] + j) = square[n];
        peaks = get_maximum(peaks, (i32v)square[n] & INT32_MAX);
      }
    }
  return peaks;
}

/* Write the sums of row_count rows from first_row, for count columns. Return as pack_float_panel. */
static i32v multiply_float_panels(const SparseProduct* product, long first_row, long row_count,
                                  long column, long count, float (*sums)[FLOAT_PANEL_COLUMNS]) {
  float panel[DEEP_FLOAT_DEPTH][FLOAT_PANEL_COLUMNS] ALIGNED;
  Matrix b = product->b;
  i32v peaks = {0};
  long block_depth = get_sparse_block_depth(&product->a);
  for (long k = 0, block = 0; k < b.row_count; k += block_depth, block++) {
    long depth = MIN(block_depth, b.row_count - k), is_last = k + depth == b.row_count;
    Prefetcher cursor = create_prefetcher(b, is_last ? 0 : k + depth, column + is_last * count,
                                          block_depth, count, row_count);
    peaks = get_maximum(peaks, pack_float_panel(b, k, depth, column, count, panel));
    for (long i = 0; i < row_count; i += SPARSE_TILE_ROWS) {
#define FLOAT_CASE(vectors)                                                                   \
  if (vectors * LANES % SPARSE_UNIT == 0 && count == vectors * LANES)                         \
  multiply_float_tile(vectors, get_sparse_tile(&product->a, block, first_row + i), panel[0], \
                      sums[i], FLOAT_PANEL_COLUMNS, block > 0, &cursor)
      FLOAT_CASE(8);
      FLOAT_CASE(6);
      FLOAT_CASE(4);
      FLOAT_CASE(2);
    }
  }
  return peaks;
}

/* Return whether the output certainly has the bits of the dense product. A zero times a finite
   value can change only a sum of -0, to +0, and the two sums then differ only while this one is -0.
   The bits of a NaN depend on the order of the instruction's operands. */
static int multiply_sparse_float(const SparseProduct* product) {
  long row_limit = choose_block_size(product->a.row_count, FLOAT_SUM_ROWS, SPARSE_TILE_ROWS);
  float(*sums)[FLOAT_PANEL_COLUMNS] = aligned_alloc(64, row_limit * sizeof *sums);
  if (!sums) return OUT_OF_MEMORY;
  i32v peaks = {0}, is_negative_zero_or_nan = {0};
  for (long j = 0; j < product->b.column_count; j += FLOAT_PANEL_COLUMNS)
    for (long row = 0; row < product->a.row_count; row += row_limit) {
      long count = MIN(FLOAT_PANEL_COLUMNS, product->b.column_count - j);
      long row_count = MIN(row_limit, product->a.row_count - row);
      peaks = get_maximum(peaks, multiply_float_panels(product, row, row_count, j, count, sums));
      for (long i = 0; i < row_count; i++)
        for (long column = 0; column < count; column += LANES) {
          f32v values = AT(f32v, sums[i] + column);
          values += AT(const f32v, get_element(product->addend, row + i, j + column));
          AT(f32v, get_element(product->output, row + i, j + column)) = values;
          is_negative_zero_or_nan |= ((i32v)values == INT32_MIN) | (values != values);
        }
    }
  free(sums);
  return isfinite(reduce_magnitudes(peaks | (is_negative_zero_or_nan & INT32_MAX)));
}

/* Write tile times panel, plus addend if it is not NULL, to column_count columns of output. */
static void multiply_int16_tile(SparseTile tile, PackedLines panel, long column_count,
                                float* output, long output_stride, const float* addend,
                                long addend_stride, Prefetcher* shared_cursor) {
  Prefetcher cursor = *shared_cursor;
  for (long i = 0, entry = 0; i < tile.row_count; i++, output += output_stride) {
    advance_prefetcher(&cursor);
    i32v sums[SUM_SET_COUNT][PANEL_VECTORS];
    UNROLL for (int set = 0; set < SUM_SET_COUNT; set++) {
      UNROLL for (int v = 0; v < PANEL_VECTORS; v++) sums[set][v] = (i32v){0};
    }
    for (long end = tile.ends[i]; entry < end; entry += 2 * SUM_SET_COUNT) {
      UNROLL for (int set = 0; set < SUM_SET_COUNT; set++) {
        long index = entry + 2 * set;
        const i32v* first = (const i32v*)((const char*)panel.words + tile.offsets[index]);
        const i32v* second = (const i32v*)((const char*)panel.words + tile.offsets[index + 1]);
        int32_t pair;
        memcpy(&pair, (const int16_t*)tile.values + index, sizeof pair);
        UNROLL for (int v = 0; v < PANEL_VECTORS; v += 2) {
          i32v columns[2];
          interleave_rows(first[v / 2], second[v / 2], columns);
          sums[set][v] = accumulate_pairs(sums[set][v], (i32v){0} + pair, columns[0]);
          sums[set][v + 1] = accumulate_pairs(sums[set][v + 1], (i32v){0} + pair, columns[1]);
        }
      }
    }
    float row_scale = tile.scales[i];
    UNROLL for (int v = 0; v < PANEL_VECTORS; v++) {
      if (v * LANES == SPARSE_UNIT && column_count == SPARSE_UNIT) break;
      UNROLL for (int set = 1; set < SUM_SET_COUNT; set++) sums[0][v] += sums[set][v];
      f32v values = __builtin_convertvector(sums[0][v], f32v);
      values *= row_scale * AT(f32v, panel.scales + v * LANES);
      if (addend) values += AT(const f32v, addend + i * addend_stride + v * LANES);
      AT(f32v, output + v * LANES) = values;
    }
  }
  *shared_cursor = cursor;
}

static void multiply_sparse_int16(const SparseProduct* product) {
  int32_t words[MAX_PAIR_COUNT * SPARSE_PANEL_COLUMNS] ALIGNED;
  float scales[SPARSE_PANEL_COLUMNS] ALIGNED;
  PackedLines panel = {words, scales, MAX_PAIR_COUNT};
  Matrix b = product->b, output = product->output;
  long block_depth = get_sparse_block_depth(&product->a);
  for (long j = 0; j < b.column_count; j += SPARSE_PANEL_COLUMNS)
    for (long k = 0; k < b.row_count; k += block_depth) {
      long depth = MIN(block_depth, b.row_count - k), is_last = k + depth == b.row_count;
      Matrix addend = k ? output : product->addend;
      Prefetcher cursor =
          create_prefetcher(b, is_last ? 0 : k + depth, j + is_last * SPARSE_PANEL_COLUMNS,
                            block_depth, SPARSE_PANEL_COLUMNS, output.row_count);
      pack_panel(b, k, depth, j, panel);
      for (long row = 0; row < output.row_count; row += SPARSE_TILE_ROWS)
        multiply_int16_tile(get_sparse_tile(&product->a, k / block_depth, row), panel,
                            b.column_count - j, get_element(output, row, j), output.row_stride,
                            get_element(addend, row, j), addend.row_stride, &cursor);
    }
}

static int multiply_sparse(const SparseProduct* product) {
  if (product->a.format != SPARSE_INT16) return multiply_sparse_float(product);
  multiply_sparse_int16(product);
  return 0;
}
