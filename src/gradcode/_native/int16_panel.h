/* The right operand of a sparse int16 product: SPARSE_PANEL_COLUMNS columns within one block of
   depth, with one int16 row for each depth index. A kernel can therefore pair any two rows. */
#pragma once
#include "int16_matrix.h"

enum { PANEL_VECTORS = SPARSE_PANEL_COLUMNS / LANES, PANEL_ROW_WORDS = SPARSE_PANEL_COLUMNS / 2 };

/* Return 2 * LANES columns of one row as int16, in the order that interleave_rows inverts. */
INLINE i32v pack_halves(i32v first, i32v second) {
#ifdef INTRINSIC
  return (i32v)INTRINSIC(packs_epi32)((integer_register)first, (integer_register)second);
#else
  return combine_halves(first, second);
#endif
}

/* Return the column that pack_halves puts in one half (0 or 1) of a word. */
INLINE int get_packed_column_index(int word, int half) {
#ifdef INTRINSIC
  return word % 4 / 2 * LANES + word / 4 * 4 + word % 2 * 2 + half;
#else
  return word + half * LANES;
#endif
}

/* Write 2 * LANES words, each with one column's values of two packed rows. */
INLINE void interleave_rows(i32v first, i32v second, i32v columns[2]) {
#ifdef INTRINSIC
  __asm__("" : "+v"(first), "+v"(second)); /* GCC would load each operand twice. */
  columns[0] = (i32v)INTRINSIC(unpacklo_epi16)((integer_register)first, (integer_register)second);
  columns[1] = (i32v)INTRINSIC(unpackhi_epi16)((integer_register)first, (integer_register)second);
#else
  columns[0] = combine_halves(first, second);
  columns[1] = combine_halves(first >> 16, second >> 16);
#endif
}

/* Pack 2 * LANES columns of a matrix with contiguous rows. */
INLINE void pack_from_rows(const float* values, long stride, long depth, int32_t* words,
                           float* scales) {
  i32v peaks[2] = {0};
  f32v inverse_scales[2];
  for (long k = 0; k < depth; k++) {
    prefetch_range(values + k * stride, 64 * stride, 8 * LANES);
    UNROLL for (int v = 0; v < 2; v++) {
      peaks[v] = get_maximum(peaks[v], load_magnitudes(values + k * stride + v * LANES));
    }
  }
  UNROLL for (int v = 0; v < 2; v++) {
    AT(f32v, scales + v * LANES) = compute_scales(peaks[v]);
    inverse_scales[v] = compute_inverse_scales(peaks[v]);
  }
  for (long k = 0; k < depth; k++, values += stride)
    AT(i32v, words + k * PANEL_ROW_WORDS) =
        pack_halves(quantize_vector(values, inverse_scales[0]),
                    quantize_vector(values + LANES, inverse_scales[1]));
}

/* Pack 2 * LANES contiguous columns. depth is a multiple of SPARSE_UNIT. */
INLINE void pack_from_columns(const float* values, long stride, long depth, int32_t* words,
                              float* scales) {
  /* The padding spreads one word of all squares over the sets of the cache. */
  f32v squares[MAX_BLOCK_DEPTH / LANES][LANES + 1] ALIGNED;
  for (int word = 0; word < LANES; word++) {
    const float* columns[2];
    i32v peaks[2] = {0};
    f32v inverse_scales[2];
    UNROLL for (int half = 0; half < 2; half++) {
      columns[half] = values + get_packed_column_index(word, half) * stride;
    }
    for (long k = 0; k < depth; k += LANES) {
      UNROLL for (int half = 0; half < 2; half++) {
        peaks[half] = get_maximum(peaks[half], load_magnitudes(columns[half] + k));
      }
    }
    UNROLL for (int half = 0; half < 2; half++) {
      peaks[half] = reduce_maximum(peaks[half]);
      scales[get_packed_column_index(word, half)] = compute_scales(peaks[half])[0];
      inverse_scales[half] = compute_inverse_scales(peaks[half]);
    }
    for (long k = 0; k < depth; k += LANES)
      squares[k / LANES][word] =
          (f32v)combine_halves(quantize_vector(columns[0] + k, inverse_scales[0]),
                               quantize_vector(columns[1] + k, inverse_scales[1]));
  }
  for (long k = 0; k < depth; k += LANES) {
    f32v square[LANES];
    UNROLL for (int i = 0; i < LANES; i++) square[i] = squares[k / LANES][i];
    transpose_vectors(square);
    UNROLL for (int i = 0; i < LANES; i++) AT(f32v, words + (k + i) * PANEL_ROW_WORDS) = square[i];
  }
}

/* Pack one block of depth of the panel that starts at column. */
static void pack_panel(Matrix b, long k, long depth, long column, PackedLines panel) {
  for (long j = 0; j < MIN(SPARSE_PANEL_COLUMNS, b.column_count - column); j += 2 * LANES)
    if (b.column_stride == 1)
      pack_from_rows(get_element(b, k, column + j), b.row_stride, depth, panel.words + j / 2,
                     panel.scales + j);
    else
      pack_from_columns(get_column(b, k, column + j), b.column_stride, depth, panel.words + j / 2,
                        panel.scales + j);
}
