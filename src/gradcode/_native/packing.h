/* Bit packing of blocks of BLOCK_LENGTH integers. A width is split into planes of 8, 4, 2 and 1
   bits, lowest bits first, so that every loop is a vertical vector operation. */
#pragma once
#include "kernels.h"
#include "vector.h"

INLINE void clear_block(void *block) {
  UNROLL for (int i = 0; i < BLOCK_LENGTH; i += LANES) AT(i32v, (int32_t *)block + i) = (i32v){0};
}

/* A plane of width bits has 8 * width words; word i holds values i, i + 8 * width, and so on. */
INLINE void pack_plane(const uint32_t *values, int shift, const int width, uint8_t *output) {
#if LANES == 16
  if (width == 1) { /* A vector spans two parts. */
    u32v words = {0}, parts = (u32v){EACH_LANE(LANE_INDEX, 0)} / 8;
    UNROLL for (int part = 0; part < 32; part += 2) words |=
        (AT(u32v, values + 8 * part) >> shift & 1) << (parts + part);
    __m256i high = _mm512_extracti64x4_epi64((__m512i)words, 1);
    return _mm256_storeu_si256((__m256i *)output, _mm512_castsi512_si256((__m512i)words) | high);
  }
#endif
  UNROLL for (int i = 0; i < 8 * width; i += LANES) {
    u32v words = {0};
    UNROLL for (int part = 0; part < 32 / width; part++) words |=
        (AT(u32v, values + part * 8 * width + i) >> shift & ((1 << width) - 1)) << part * width;
    AT(u32v, output + 4 * i) = words;
  }
}

INLINE void unpack_plane(const uint8_t *data, int shift, const int width, uint32_t *values) {
#if LANES == 16
  if (width == 1) {
    u32v words = (u32v)_mm512_broadcast_i64x4(_mm256_loadu_si256((const __m256i *)data));
    words >>= (u32v){EACH_LANE(LANE_INDEX, 0)} / 8;
    UNROLL for (int part = 0; part < 32; part += 2) AT(u32v, values + 8 * part) |=
        (words >> part & 1) << shift;
    return;
  }
#endif
  UNROLL for (int i = 0; i < 8 * width; i += LANES) {
    u32v words = AT(u32v, data + 4 * i);
    UNROLL for (int part = 0; part < 32 / width; part++) AT(u32v, values + part * 8 * width + i) |=
        (words >> part * width & ((1 << width) - 1)) << shift;
  }
}

INLINE long get_block_size(int bits) { return BLOCK_LENGTH / 8 * bits; }

INLINE void pack_block(const uint32_t *values, int bits, uint8_t *output) {
  int shift = 0;
  for (; shift + 8 <= bits; shift += 8)
    pack_plane(values, shift, 8, output + get_block_size(shift));
  UNROLL for (int width = 4; width; width /= 2) {
    if (!(bits & width)) continue;
    pack_plane(values, shift, width, output + get_block_size(shift));
    shift += width;
  }
}

INLINE void unpack_block(const uint8_t *data, int bits, uint32_t *values) {
  int shift = 0;
  clear_block(values);
  for (; shift + 8 <= bits; shift += 8)
    unpack_plane(data + get_block_size(shift), shift, 8, values);
  UNROLL for (int width = 4; width; width /= 2) {
    if (!(bits & width)) continue;
    unpack_plane(data + get_block_size(shift), shift, width, values);
    shift += width;
  }
}
