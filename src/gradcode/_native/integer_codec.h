/* Lossless coding of integer vectors in blocks of BLOCK_LENGTH zigzag-encoded values. Evidence holds
   digests of the encoder's output, so the encoder must never change. docs/formats.md has the format.

   A Rice block stores the low `shift` bits of each value, and above them its quotient saturated to
   `head_bits`. Each saturated quotient continues in unary in the tail. The tail is ordered by unary
   digit and then by value, so 64 values take one bit deposit or extraction per digit. */
#pragma once
#include "packing.h"

enum {
  MASK_COUNT = BLOCK_LENGTH / 64,
  RICE_MODE_UNIT = 64, /* The first byte is RICE_MODE_UNIT * head_bits + shift. */
  RICE_HEADER_SIZE = 2,
  MAX_RICE_WIDTH = 23, /* Of a value, so that the sum of a block fits in 32 bits. */
  QUOTIENT_BITS = 5,
  MAX_TAIL_DIGITS = 1 << QUOTIENT_BITS,
  MAX_TAIL_SIZE = 255,
  /* Limits of the sum of a block, shifted right. They minimize the size of Gaussian values. */
  SHORT_HEAD_SUM_LIMIT = 440,
  SHIFTED_SUM_LIMIT = 686,
};

typedef uint8_t u8v VECTOR_OF(4 * LANES);

INLINE uint64_t extract_bits(uint64_t bits, uint64_t mask) {
#ifdef __BMI2__
  return _pext_u64(bits, mask);
#else
  uint64_t result = 0;
  for (uint64_t bit = 1; mask; mask &= mask - 1, bit += bit) result |= bits & mask & -mask ? bit : 0;
  return result;
#endif
}

INLINE uint64_t deposit_bits(uint64_t bits, uint64_t mask) {
#ifdef __BMI2__
  return _pdep_u64(bits, mask);
#else
  uint64_t result = 0;
  for (; mask; mask &= mask - 1, bits >>= 1) result |= mask & -mask & -(bits & 1);
  return result;
#endif
}

/* Return one bit for each of 64 bytes below 128: whether it exceeds limit. */
INLINE uint64_t compare_bytes(const uint8_t *bytes, int limit) {
#if LANES == 16
  return _mm512_cmpgt_epi8_mask(_mm512_loadu_si512(bytes), _mm512_set1_epi8(limit));
#else
  uint64_t mask = 0;
#if LANES == 8
  UNROLL for (int i = 0; i < 64; i += 32) mask |= (uint64_t)(uint32_t)_mm256_movemask_epi8(
      _mm256_cmpgt_epi8((__m256i)AT(const u8v, bytes + i), _mm256_set1_epi8(limit))) << i;
#else
  for (int i = 0; i < 64; i++) mask |= (uint64_t)(bytes[i] > limit) << i;
#endif
  return mask;
#endif
}

/* Add each bit of mask to one of 64 bytes. */
INLINE void increment_bytes(uint8_t *bytes, uint64_t mask) {
#if LANES == 16
  __m512i old = (__m512i)AT(u8v, bytes);
  AT(u8v, bytes) = (u8v)_mm512_mask_sub_epi8(old, mask, old, _mm512_set1_epi8(-1));
#elif LANES == 8
  const long ones = 0x0101010101010101;
  __m256i bits = _mm256_set1_epi64x(0x8040201008040201), sources = {0, ones, 2 * ones, 3 * ones};
  UNROLL for (int i = 0; i < 64; i += 32) {
    __m256i spread = _mm256_shuffle_epi8(_mm256_set1_epi32(mask >> i), sources);
    AT(u8v, bytes + i) -= (u8v)_mm256_cmpeq_epi8(spread & bits, bits);
  }
#else
  for (; mask; mask &= mask - 1) bytes[__builtin_ctzll(mask)]++;
#endif
}

/* Write the tail of a block's quotients to words, and return its size in bytes. */
INLINE long write_tail(const uint8_t *quotients, int head_limit, uint64_t *words) {
  uint64_t masks[MASK_COUNT], pending = 0, remaining = 0;
  unsigned long position = 0;
  UNROLL for (int i = 0; i < MASK_COUNT; i++) remaining |= masks[i] =
      compare_bytes(quotients + 64 * i, head_limit - 1);
  for (int limit = head_limit; remaining; limit++) {
    remaining = 0;
    UNROLL for (int i = 0; i < MASK_COUNT; i++) {
      uint64_t next = compare_bytes(quotients + 64 * i, limit), bits = extract_bits(next, masks[i]);
      unsigned offset = position % 64, count = __builtin_popcountll(masks[i]);
      words[position / 64] = pending |= bits << offset;
      uint64_t is_full = -(uint64_t)((offset + count) / 64);
      pending = (pending & ~is_full) | bits >> 1 >> (63 - offset);
      position += count, remaining |= masks[i] = next;
    }
  }
  words[position / 64] = pending;
  return (position + 7) / 8;
}

/* Add the digits of a tail of size bytes to quotients. Digits beyond its end are zero. */
INLINE void read_tail(const uint8_t *tail, long size, int head_limit, uint8_t *quotients) {
  uint64_t words[(MAX_TAIL_SIZE + 1) / 8 + 16] ALIGNED, masks[MASK_COUNT], remaining = 1;
  unsigned long position = 0;
  memcpy(words, tail, size);
  memset((uint8_t *)words + size, 0, 128);
  UNROLL for (int i = 0; i < MASK_COUNT; i++) masks[i] =
      compare_bytes(quotients + 64 * i, head_limit - 1);
  /* A pass that starts beyond the tail reads only zeros, and so is the last. */
  for (int digit = 0; remaining && digit < MAX_TAIL_DIGITS; digit++) {
    remaining = 0;
    UNROLL for (int i = 0; i < MASK_COUNT; i++) {
      const uint64_t *word = words + position / 64;
      uint64_t bits = word[0] >> position % 64 | word[1] << 1 << (63 - position % 64);
      position += __builtin_popcountll(masks[i]);
      remaining |= masks[i] = deposit_bits(bits, masks[i]);
      increment_bytes(quotients + 64 * i, masks[i]);
    }
  }
}

/* Write a Rice block if it is smaller than one of fixed width. Return its size, or else 0. */
INLINE long write_rice_block(uint32_t *values, int width, uint32_t sum, uint8_t *output) {
  uint8_t quotients[BLOCK_LENGTH] ALIGNED;
  uint64_t words[MAX_TAIL_DIGITS * MASK_COUNT + 1];
  int shift = MAX(width - QUOTIENT_BITS, 0);
  for (sum += BLOCK_LENGTH / 2; sum >> shift >= SHIFTED_SUM_LIMIT;) shift++;
  int head_bits = sum >> shift < SHORT_HEAD_SUM_LIMIT ? 1 : 2;
  uint32_t head_limit = (1 << head_bits) - 1, low_mask = (1 << shift) - 1;
  for (int i = 0; i < BLOCK_LENGTH; i++) quotients[i] = values[i] >> shift;
  long tail_size = write_tail(quotients, head_limit, words);
  long tail_offset = RICE_HEADER_SIZE + get_block_size(shift + head_bits);
  if (tail_size > MAX_TAIL_SIZE || tail_offset + tail_size > get_block_size(width)) return 0;
  for (int i = 0; i < BLOCK_LENGTH; i++)
    values[i] = MIN(values[i], head_limit << shift | (values[i] & low_mask));
  output[0] = RICE_MODE_UNIT * head_bits + shift, output[1] = tail_size;
  pack_block(values, shift + head_bits, output + RICE_HEADER_SIZE);
  memcpy(output + tail_offset, words, tail_size);
  return tail_offset + tail_size;
}

INLINE long write_block(const void *values, const int item_size, uint8_t *output) {
  uint32_t encoded[BLOCK_LENGTH] ALIGNED, used_bits = 0, sum = 0;
  prefetch_ahead(values, BLOCK_LENGTH * item_size);
  for (int i = 0; i < BLOCK_LENGTH; i++) {
    int32_t value = item_size == 1   ? ((const int8_t *)values)[i]
                    : item_size == 2 ? ((const int16_t *)values)[i]
                                     : ((const int32_t *)values)[i];
    encoded[i] = (uint32_t)value << 1 ^ (uint32_t)(value >> 31);
    used_bits |= encoded[i], sum += encoded[i];
  }
  int width = used_bits ? 32 - __builtin_clz(used_bits) : 0;
  long size = 1 < width && width <= MAX_RICE_WIDTH ? write_rice_block(encoded, width, sum, output) : 0;
  if (size) return size;
  output[0] = width;
  pack_block(encoded, width, output + 1);
  return 1 + get_block_size(width);
}

/* Pack signed integers of item_size bytes, and return the size. */
static long pack_integers(const void *values, int item_size, long block_count, uint8_t *output) {
  long size = 0;
  for (long block = 0; block < block_count; block++) {
    const char *source = (const char *)values + block * BLOCK_LENGTH * item_size;
    size += item_size == 1   ? write_block(source, 1, output + size)
            : item_size == 2 ? write_block(source, 2, output + size)
                             : write_block(source, 4, output + size);
  }
  return size;
}

/* Return the size of the block at the start of data, or 0 if it is malformed. */
INLINE long measure_block(const uint8_t *data, long size) {
  if (size < 1) return 0;
  int head_bits = data[0] / RICE_MODE_UNIT, shift = data[0] % RICE_MODE_UNIT;
  if (head_bits ? head_bits > 2 || shift > MAX_RICE_WIDTH || size < RICE_HEADER_SIZE : shift > 32)
    return 0;
  long block_size = get_block_size(shift + head_bits) + (head_bits ? RICE_HEADER_SIZE + data[1] : 1);
  prefetch_ahead(data, block_size);
  return block_size <= size ? block_size : 0;
}

/* Unpack the block at the start of data. Return its size, or 0 if it is malformed. */
INLINE long read_block(const uint8_t *data, long size, uint32_t *values) {
  long block_size = measure_block(data, size);
  if (!block_size) return 0;
  int head_bits = data[0] / RICE_MODE_UNIT, shift = data[0] % RICE_MODE_UNIT;
  unpack_block(data + (head_bits ? RICE_HEADER_SIZE : 1), shift + head_bits, values);
  if (head_bits) {
    uint8_t quotients[BLOCK_LENGTH] ALIGNED;
    for (int i = 0; i < BLOCK_LENGTH; i++) quotients[i] = values[i] >> shift;
    read_tail(data + block_size - data[1], data[1], (1 << head_bits) - 1, quotients);
    for (int i = 0; i < BLOCK_LENGTH; i++)
      values[i] = (uint32_t)quotients[i] << shift | (values[i] & ((1 << shift) - 1));
  }
  for (int i = 0; i < BLOCK_LENGTH; i++) values[i] = values[i] >> 1 ^ -(values[i] & 1);
  return block_size;
}

/* Return whether data holds exactly block_count well-formed blocks. */
static int unpack_integers(const uint8_t *data, long size, long block_count, int32_t *values,
                           int accumulate) {
  for (long block = 0; block < block_count; block++, values += BLOCK_LENGTH) {
    uint32_t decoded[BLOCK_LENGTH] ALIGNED;
    long block_size = read_block(data, size, decoded);
    if (!block_size) return 0;
    if (accumulate) {
      prefetch_ahead(values, sizeof decoded);
      UNROLL for (int i = 0; i < BLOCK_LENGTH; i += LANES) AT(u32v, values + i) +=
          AT(u32v, decoded + i);
    } else {
      stream_bytes(values, decoded, sizeof decoded);
    }
    data += block_size, size -= block_size;
  }
  return size == 0;
}

/* Advance a packed term by length values. Return whether they are well-formed. */
static int skip_values(Term *term, long length) {
  for (long i = 0; i < length; i += BLOCK_LENGTH) {
    long block_size = measure_block(term->data, term->size);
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
