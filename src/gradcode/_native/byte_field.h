/* Linear combinations of byte strings over GF(256), with the polynomial 0x11d. */
#pragma once
#include "integer_codec.h"

INLINE uint8_t multiply_bytes(uint8_t a, uint8_t b) {
  unsigned product = 0;
  for (int bit = 7; bit >= 0; bit--)
    product = product << 1 ^ (product >> 7) * 0x11d ^ (b >> bit & 1) * a;
  return product;
}

/* Add coefficient times size bytes of input to output. */
static void add_byte_multiple(const uint8_t *input, int coefficient, long size, uint8_t *output) {
  uint8_t low[4 * LANES] ALIGNED, high[4 * LANES] ALIGNED; /* The products of each nibble. */
  for (int i = 0; i < 4 * LANES; i++)
    low[i] = multiply_bytes(i % 16, coefficient), high[i] = multiply_bytes(i % 16 << 4, coefficient);
  long i = 0;
#ifdef INTRINSIC
#define LOOK_UP(table, indexes) \
  (u8v) INTRINSIC(shuffle_epi8)((integer_register)AT(u8v, table), (integer_register)(indexes))
  for (; i + 4 * LANES <= size; i += 4 * LANES) {
    u8v bytes = AT(const u8v, input + i);
    AT(u8v, output + i) ^= LOOK_UP(low, bytes & 15) ^ LOOK_UP(high, bytes >> 4);
  }
#endif
  for (; i < size; i++) output[i] ^= low[input[i] & 15] ^ high[input[i] >> 4];
}
