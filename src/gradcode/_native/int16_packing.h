/* Quantizes the operands of the int16 product. A line is a row of a or a column of b. Within a
   block of depth, each line has one scale, and a 32-bit word holds two consecutive values. */
#pragma once
#include "matrix.h"

enum {
  MAX_QUANTIZED = 2047, /* MAX_BLOCK_DEPTH products of this magnitude fit in an int32. */
  MAX_PAIR_COUNT = MAX_BLOCK_DEPTH / 2,
  MAX_STRIP_LINES = 1024,
  STRIP_AREA = 64 * 1024, /* Floats that stay in the cache between the two passes over them. */
};
#define MIN_PEAK 0x1p-100f /* Keeps MAX_QUANTIZED / peak finite. */

typedef struct {
  const float* data;
  long line_count, depth, line_stride, depth_stride;
} Lines;

/* Rows are stored as [line][pair], and columns as [panel][pair][panel_width]; a panel_width of 0
   selects rows. Both are padded with zeros to a multiple of LANES lines and of LANES pairs. */
typedef struct {
  int32_t* words;
  float* scales;
  long pair_stride;
} PackedLines;

INLINE int32_t* get_column_word(PackedLines packed, long line, long pair, long panel_width) {
  return packed.words + (line / panel_width * packed.pair_stride + pair) * panel_width +
         line % panel_width;
}

INLINE i32v select_lanes(i32v condition, i32v a, i32v b) {
  return (condition & a) | (~condition & b);
}

INLINE i32v get_maximum(i32v a, i32v b) {
#ifdef INTRINSIC
  return (i32v)INTRINSIC(max_epi32)((integer_register)a, (integer_register)b);
#else
  return select_lanes(a > b, a, b);
#endif
}

/* Compared as integers, these bits order magnitudes, with infinity and NaN above all others. */
INLINE i32v load_magnitudes(const float* values) { return AT(const i32v, values) & INT32_MAX; }

/* A line with a non-finite value has the scale NaN, which every output that uses it inherits. */
INLINE f32v compute_scales(i32v peaks) {
  return (f32v)select_lanes(peaks < (int32_t)get_bits(INFINITY),
                            (i32v)((f32v)peaks / (float)MAX_QUANTIZED), (i32v)broadcast(NAN));
}

INLINE f32v compute_inverse_scales(i32v peaks) {
  return (float)MAX_QUANTIZED / (f32v)get_maximum(peaks, (i32v)broadcast(MIN_PEAK));
}

INLINE i32v round_vector(f32v scaled) {
#ifdef INTRINSIC
  return (i32v)INTRINSIC(cvtps_epi32)(scaled);
#else
  return (i32v)(scaled + 0x1.8p23f) - (int32_t)get_bits(0x1.8p23f);
#endif
}

INLINE i32v quantize_vector(const float* values, f32v inverse_scales) {
  return round_vector(AT(const f32v, values) * inverse_scales);
}

INLINE i32v combine_halves(i32v low, i32v high) {
  return (low & 0xffff) | (i32v)((u32v)high << 16);
}

#define EVERY_OTHER_LANE(lane, first) (2 * (lane) + (first))
#define PACKED_LANE(lane, x) ((lane) % (LANES / 2) / 2 * 4 + (lane) / (LANES / 2) * 2 + (lane) % 2)
#define XOR_LANE(lane, mask) ((lane) ^ (mask) % LANES)

/* Return the values of first and then those of second as int16. */
INLINE i32v narrow_vectors(i32v first, i32v second) {
#ifdef INTRINSIC
  i32v words = (i32v)INTRINSIC(packs_epi32)((integer_register)first, (integer_register)second);
  return SHUFFLE(words, words, PACKED_LANE, 0);
#else
  return combine_halves(SHUFFLE(first, second, EVERY_OTHER_LANE, 0),
                        SHUFFLE(first, second, EVERY_OTHER_LANE, 1));
#endif
}

/* Return the maximum of all lanes in each lane. */
INLINE i32v reduce_maximum(i32v values) {
  if (LANES > 8) values = get_maximum(values, SHUFFLE(values, values, XOR_LANE, 8));
  if (LANES > 4) values = get_maximum(values, SHUFFLE(values, values, XOR_LANE, 4));
  values = get_maximum(values, SHUFFLE(values, values, XOR_LANE, 2));
  return get_maximum(values, SHUFFLE(values, values, XOR_LANE, 1));
}

/* Quantize one line into consecutive words, and return its scale. */
INLINE float quantize_line(const float* values, long depth, long stride, int32_t* words) {
  float tail[MAX_BLOCK_DEPTH] ALIGNED;
  long padded_depth = round_up(depth, 2 * LANES);
  long direct_depth = stride == 1 ? depth / (2 * LANES) * (2 * LANES) : 0;
  if (direct_depth < padded_depth) memset(tail + padded_depth - 2 * LANES, 0, 2 * sizeof(f32v));
  for (long k = direct_depth; k < depth; k++) tail[k] = values[k * stride];
  i32v peaks = {0};
  for (long k = 0; k < padded_depth; k += 2 * LANES) {
    const float* source = (k < direct_depth ? values : tail) + k;
    peaks =
        get_maximum(peaks, get_maximum(load_magnitudes(source), load_magnitudes(source + LANES)));
  }
  peaks = reduce_maximum(peaks);
  f32v inverse_scales = compute_inverse_scales(peaks);
  for (long k = 0; k < padded_depth; k += 2 * LANES) {
    const float* source = (k < direct_depth ? values : tail) + k;
    AT(i32v, words + k / 2) = narrow_vectors(quantize_vector(source, inverse_scales),
                                             quantize_vector(source + LANES, inverse_scales));
  }
  return compute_scales(peaks)[0];
}

/* Pack the LANES lines from start, one at a time. Any strides work; a depth_stride of 1 is fast. */
INLINE void pack_line_group(Lines lines, long start, PackedLines packed, const int panel_width) {
  int32_t rows[LANES][MAX_PAIR_COUNT] ALIGNED;
  for (long line = start; line < start + LANES; line++) {
    int32_t* words = panel_width ? rows[line - start] : packed.words + line * packed.pair_stride;
    if (line < lines.line_count) {
      const float* values = lines.data + line * lines.line_stride;
      if (lines.depth_stride == 1) prefetch_range(values, 8 * lines.line_stride, 4 * lines.depth);
      packed.scales[line] = quantize_line(values, lines.depth, lines.depth_stride, words);
    } else {
      packed.scales[line] = 0;
      memset(words, 0, packed.pair_stride * sizeof *words);
    }
  }
  for (long pair = 0; panel_width && 2 * pair < lines.depth; pair += LANES) {
    f32v square[LANES];
    UNROLL for (int i = 0; i < LANES; i++) square[i] = AT(f32v, rows[i] + pair);
    transpose_vectors(square);
    int32_t* words = get_column_word(packed, start, pair, panel_width);
    UNROLL for (int i = 0; i < LANES; i++) AT(f32v, words + i * panel_width) = square[i];
  }
}

/* Return the words of one pair for LANES adjacent lines. Only depth values of a line exist. */
INLINE i32v quantize_pair(const float* values, long stride, long depth, f32v inverse_scales) {
  return combine_halves(depth > 0 ? quantize_vector(values, inverse_scales) : (i32v){0},
                        depth > 1 ? quantize_vector(values + stride, inverse_scales) : (i32v){0});
}

/* Pack count lines from start, a vector of lines at a time. line_stride is 1. */
INLINE void pack_strip(Lines lines, long start, long count, PackedLines packed,
                       const int panel_width) {
  i32v peaks[MAX_STRIP_LINES / LANES] ALIGNED;
  f32v inverse_scales[MAX_STRIP_LINES / LANES] ALIGNED;
  long stride = lines.depth_stride, vector_count = count / LANES;
  memset(peaks, 0, count * sizeof(float));
  for (long k = 0; k < lines.depth; k += 2) {
    const float* first = lines.data + k * stride + start;
    const float* second = k + 1 < lines.depth ? first + stride : first;
    for (long v = 0; v < vector_count; v++, first += LANES, second += LANES) {
      prefetch_range(first, 32 * stride, 1), prefetch_range(second, 32 * stride, 1);
      peaks[v] =
          get_maximum(peaks[v], get_maximum(load_magnitudes(first), load_magnitudes(second)));
    }
  }
  for (long v = 0; v < vector_count; v++) {
    AT(f32v, packed.scales + start + v * LANES) = compute_scales(peaks[v]);
    inverse_scales[v] = compute_inverse_scales(peaks[v]);
  }
  for (long k = 0; k < lines.depth; k += 2 * LANES)
    for (long v = 0; v < vector_count; v++) {
      long line = start + v * LANES, depth = lines.depth - k;
      const float* values = lines.data + k * stride + line;
      f32v square[LANES], inverse = inverse_scales[v];
      if (depth >= 2 * LANES) {
        UNROLL for (int i = 0; i < LANES; i++, values += 2 * stride) {
          square[i] = (f32v)quantize_pair(values, stride, 2, inverse);
        }
      } else {
        UNROLL for (int i = 0; i < LANES; i++, values += 2 * stride) {
          square[i] = (f32v)quantize_pair(values, stride, depth - 2 * i, inverse);
        }
      }
      if (!panel_width) transpose_vectors(square);
      int32_t* words = panel_width ? get_column_word(packed, line, k / 2, panel_width)
                                   : packed.words + line * packed.pair_stride + k / 2;
      long word_stride = panel_width ? panel_width : packed.pair_stride;
      UNROLL for (int i = 0; i < LANES; i++) AT(f32v, words + i * word_stride) = square[i];
    }
}

INLINE long choose_strip_size(long line_count, long depth) {
  return choose_block_size(line_count, MIN(STRIP_AREA / MAX(depth, 1), MAX_STRIP_LINES),
                           TILE_COLUMNS);
}

INLINE void pack_lines(Lines lines, PackedLines packed, const int panel_width) {
  long vector_line_count = lines.line_stride == 1 ? lines.line_count / LANES * LANES : 0;
  long strip_size = choose_strip_size(vector_line_count, lines.depth);
  for (long start = 0; start < vector_line_count; start += strip_size)
    pack_strip(lines, start, MIN(strip_size, vector_line_count - start), packed, panel_width);
  for (long start = vector_line_count; start < lines.line_count; start += LANES)
    pack_line_group(lines, start, packed, panel_width);
}

static void pack_int16_rows(Matrix a, long k, long depth, PackedLines packed) {
  Lines lines = {a.data + k * a.column_stride, a.row_count, depth, a.row_stride, a.column_stride};
  pack_lines(lines, packed, 0);
}

static void pack_int16_columns(Matrix b, long k, long depth, long column, long column_count,
                               PackedLines packed) {
  const float* data = b.data + k * b.row_stride + column * b.column_stride;
  pack_lines((Lines){data, column_count, depth, b.column_stride, b.row_stride}, packed,
             TILE_COLUMNS);
}
