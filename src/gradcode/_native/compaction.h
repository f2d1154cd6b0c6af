/* Removal of the zero lanes of a vector. */
#pragma once
#include "vector.h"

#if LANES == 8
/* For each mask of 8 lanes, the indices of its set bits, 4 bits each. */
#define SET_LANE(lane, mask) \
  ((mask) >> lane & 1) * (lane << 4 * __builtin_popcount((mask) % (1 << lane)))
#define SET_LANES(m)                                                                    \
  (SET_LANE(1, m) | SET_LANE(2, m) | SET_LANE(3, m) | SET_LANE(4, m) | SET_LANE(5, m) | \
   SET_LANE(6, m) | SET_LANE(7, m))
#define SET_LANES_4(m) SET_LANES(m), SET_LANES(m + 1), SET_LANES(m + 2), SET_LANES(m + 3)
#define SET_LANES_16(m) SET_LANES_4(m), SET_LANES_4(m + 4), SET_LANES_4(m + 8), SET_LANES_4(m + 12)
#define SET_LANES_64(m) \
  SET_LANES_16(m), SET_LANES_16(m + 16), SET_LANES_16(m + 32), SET_LANES_16(m + 48)
static const int32_t set_lanes[256] = {SET_LANES_64(0), SET_LANES_64(64), SET_LANES_64(128),
                                       SET_LANES_64(192)};
#endif

/* Move the nonzero lanes of values and their offsets to the front, and return their number. */
INLINE int compress_lanes(i32v* values, i32v* offsets) {
#if LANES == 16
  __m512i source = (__m512i)*values;
  __mmask16 mask = _mm512_test_epi32_mask(source, source);
  *offsets = (i32v)_mm512_mask_compress_epi32(source, mask, (__m512i)*offsets);
  *values = (i32v)_mm512_mask_compress_epi32(source, mask, source);
  return __builtin_popcount(mask);
#elif LANES == 8
  int mask = _mm256_movemask_ps((f32v)(*values == 0)) ^ 0xff;
  __m256i lanes = (__m256i)(((i32v){0} + set_lanes[mask]) >> 4 * (i32v){EACH_LANE(LANE_INDEX, 0)});
  *offsets = (i32v)_mm256_permutevar8x32_epi32((__m256i)*offsets, lanes);
  *values = (i32v)_mm256_permutevar8x32_epi32((__m256i)*values, lanes);
  return __builtin_popcount(mask);
#else
  int count = 0;
  for (int lane = 0; lane < LANES; lane++) {
    int32_t value = (*values)[lane];
    (*values)[count] = value, (*offsets)[count] = (*offsets)[lane];
    count += value != 0;
  }
  return count;
#endif
}
