/* Linear fingerprints modulo 2^61 - 1, and sums of squares. */
#pragma once
#include "kernels.h"
#include "vector.h"

/* Keys lie in [-127, 128], so the at most 512 products of one lane fit in an int32. The
   block after source, from which values came, is prefetched. */
INLINE void multiply_keys(const void *values, const int16_t *keys, int64_t *products,
                          const void *source, const int item_size) {
  i32v sums[KEY_COUNT];
  UNROLL for (int key = 0; key < KEY_COUNT; key++) sums[key] = (i32v){0};
  for (int i = 0; i < KEY_LENGTH; i += 2 * LANES) {
    prefetch_range(source, (KEY_LENGTH + i) * item_size, 2 * LANES * item_size);
    i32v pairs = load_pairs(values, MIN(item_size, 2), i);
    UNROLL for (int key = 0; key < KEY_COUNT; key++) {
      const i32v *factors = (const i32v *)(keys + key * KEY_LENGTH + i);
      sums[key] = accumulate_loaded_pairs(sums[key], pairs, factors);
    }
  }
  int32_t lanes[KEY_COUNT][LANES];
  UNROLL for (int key = 0; key < KEY_COUNT; key++) AT(i32v, lanes[key]) = sums[key];
  for (int key = 0; key < KEY_COUNT; key++)
    for (int lane = 0; lane < LANES; lane++) products[key] += lanes[key][lane];
}

INLINE void multiply_keys_int32(const int32_t *values, const int16_t *keys, int64_t *products) {
  int16_t narrowed[KEY_LENGTH] ALIGNED;
  int32_t lost_bits = 0;
  for (int i = 0; i < KEY_LENGTH; i++) narrowed[i] = values[i], lost_bits |= values[i] + 32768;
  if (lost_bits >> 16 == 0) return multiply_keys(narrowed, keys, products, values, 4);
  for (int key = 0; key < KEY_COUNT; key++)
    for (int i = 0; i < KEY_LENGTH; i++)
      products[key] += (int64_t)values[i] * keys[key * KEY_LENGTH + i];
}

/* |product| <= 2^49 and multiplier < 2^61, so MULTIPLIER_COUNT terms fit in an __int128. */
static uint64_t compute_fingerprint(const void *values, int item_size, long length,
                                    const int16_t *keys, const uint64_t *multipliers) {
  const int64_t modulus = (INT64_C(1) << 61) - 1;
  __int128 sum = 0;
  for (long i = 0; i < length; i += KEY_LENGTH) {
    int64_t products[KEY_COUNT] = {0};
    if (item_size == 1)
      multiply_keys((const int8_t *)values + i, keys, products, (const int8_t *)values + i, 1);
    else if (item_size == 2)
      multiply_keys((const int16_t *)values + i, keys, products, (const int16_t *)values + i, 2);
    else
      multiply_keys_int32((const int32_t *)values + i, keys, products);
    for (int key = 0; key < KEY_COUNT; key++)
      sum += (__int128)products[key] * (int64_t)(*multipliers++ & modulus);
  }
  return ((int64_t)(sum % modulus) + modulus) % modulus;
}

/* The 32 partial sums fix the order of additions at every vector width. */
static double measure_energy(const int32_t *values, long length) {
  double sums[32] = {0}, energy = 0;
  for (long i = 0; i < length; i += 32) {
    prefetch_ahead(values + i, 32 * sizeof *values);
    for (int lane = 0; lane < 32; lane++) sums[lane] += (double)values[i + lane] * values[i + lane];
  }
  for (int lane = 0; lane < 32; lane++) energy += sums[lane];
  return energy;
}
