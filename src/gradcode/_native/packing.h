/* Bit packing of blocks of BLOCK_LENGTH integers. A width is split into planes of 8, 4, 2 and 1
   bits, lowest bits first, so that every loop is a vertical vector operation. */
#pragma once
#include "kernels.h"
#include "vector.h"

INLINE void clear_block(void *block) {
  UNROLL for (int i = 0; i < BLOCK_LENGTH; i += LANES) AT(i32v, (int32_t *)block + i) = (i32v){0};
}

/* A plane of width bits has 8 * width words; word i holds values i, i + 8 * width, and so on. */
typedef uint32_t u32x8 VECTOR_OF(32);

INLINE void pack_plane(const uint32_t *values, int shift, const int width, uint8_t *output) {
  UNROLL for (int i = 0; i < 8 * width; i += 8) {
    u32x8 words = {0};
    UNROLL for (int part = 0; part < 32 / width; part++) words |=
        (AT(u32x8, values + part * 8 * width + i) >> shift & ((1 << width) - 1)) << part * width;
    AT(u32x8, output + 4 * i) = words;
  }
}

INLINE void unpack_plane(const uint8_t *data, int shift, const int width, uint32_t *values) {
  UNROLL for (int i = 0; i < 8 * width; i += 8) {
    u32x8 words = AT(u32x8, data + 4 * i);
    UNROLL for (int part = 0; part < 32 / width; part++) AT(u32x8, values + part * 8 * width + i) |=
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

/* Write each block as one byte of bit width and its zigzag-encoded values. Return the size. */
static long pack_integers(const int32_t *values, long block_count, uint8_t *output) {
  long size = 0;
  for (long block = 0; block < block_count; block++, values += BLOCK_LENGTH) {
    uint32_t encoded[BLOCK_LENGTH] ALIGNED, used_bits = 0;
    prefetch_ahead(values, BLOCK_LENGTH * sizeof *values);
    for (int i = 0; i < BLOCK_LENGTH; i++)
      used_bits |= encoded[i] = (uint32_t)values[i] << 1 ^ (uint32_t)(values[i] >> 31);
    int bits = used_bits ? 32 - __builtin_clz(used_bits) : 0;
    output[size] = bits;
    pack_block(encoded, bits, output + size + 1);
    size += 1 + get_block_size(bits);
  }
  return size;
}

/* Return the size of the block at the start of data, or 0 if it is malformed. */
INLINE long measure_block(const uint8_t *data, long size, int *bits) {
  *bits = size > 0 ? data[0] : 0;
  long block_size = 1 + get_block_size(*bits);
  prefetch_ahead(data, block_size);
  return *bits <= 32 && block_size <= size ? block_size : 0;
}

/* Unpack the block at the start of data. Return its size, or 0 if it is malformed. */
INLINE long read_block(const uint8_t *data, long size, uint32_t *values) {
  int bits;
  long block_size = measure_block(data, size, &bits);
  if (!block_size) return 0;
  unpack_block(data + 1, bits, values);
  for (int i = 0; i < BLOCK_LENGTH; i++) values[i] = values[i] >> 1 ^ -(values[i] & 1);
  return block_size;
}

/* Return whether data holds exactly block_count well-formed blocks. */
static int unpack_integers(const uint8_t *data, long size, long block_count, int32_t *values) {
  for (long block = 0; block < block_count; block++, values += BLOCK_LENGTH) {
    uint32_t decoded[BLOCK_LENGTH] ALIGNED;
    long block_size = read_block(data, size, decoded);
    if (!block_size) return 0;
    stream_bytes(values, decoded, sizeof decoded);
    data += block_size, size -= block_size;
  }
  return size == 0;
}

/* Advance a packed term by length values. Return whether they are well-formed. */
static int skip_values(Term *term, long length) {
  for (long i = 0; i < length; i += BLOCK_LENGTH) {
    int bits;
    long block_size = measure_block(term->data, term->size, &bits);
    if (!block_size) return 0;
    term->data += block_size, term->size -= block_size;
  }
  return 1;
}

/* Write the sum of the next length values of the terms to total, and advance the terms. Return
   whether they are well-formed. */
static int add_terms(Term *terms, long term_count, long length, int32_t *restrict total) {
  for (long i = 0; i < length; i += BLOCK_LENGTH)
    for (Term *term = terms; term < terms + term_count; term++) {
      uint32_t decoded[BLOCK_LENGTH] ALIGNED;
      const uint32_t *values = decoded;
      long size = sizeof decoded;
      if (term->is_packed)
        size = read_block(term->data, term->size, decoded);
      else
        values = (const uint32_t *)term->data, prefetch_ahead(values, size);
      if (!size || size > term->size) return 0;
      term->data += size, term->size -= size;
      UNROLL for (int j = 0; j < BLOCK_LENGTH; j += LANES) AT(u32v, total + i + j) =
          AT(u32v, values + j) + (term == terms ? (u32v){0} : AT(u32v, total + i + j));
    }
  return 1;
}
