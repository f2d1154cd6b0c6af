/* The weight update. A block is a float32 scale and BLOCK_LENGTH levels of 2 or 4 bits, or an
   unused scale and bfloat16 changes. Every width can represent a change of exactly zero. */
#pragma once
#include "compaction.h"
#include "packing.h"

INLINE int32_t get_zero_level(int bits) { return bits == 4 ? 7 : 1; }

/* Round to bfloat16, in the high half of a word. */
INLINE uint32_t round_to_half(float value) { return (get_bits(value) + 0x8000) & 0xffff0000; }

/* Subnormal values are slow on some CPUs. */
INLINE float flush_to_zero(float value) {
  return get_float(get_bits(value) & -(uint32_t)!(fabsf(value) < 0x1p-120f));
}

/* Write changes as one block, and their rounding errors to the low halves of words. */
INLINE void encode_update_block(const float *restrict changes, int bits, uint32_t *restrict words,
                                uint8_t *restrict block) {
  float scale = 0;
  if (bits == PRECISE_UPDATE_BITS) {
    uint16_t halves[BLOCK_LENGTH];
    for (int i = 0; i < BLOCK_LENGTH; i++) {
      uint32_t rounded = round_to_half(flush_to_zero(changes[i]));
      words[i] |= round_to_half(flush_to_zero(changes[i] - get_float(rounded))) >> 16;
      halves[i] = rounded >> 16;
    }
    memcpy(block, &scale, sizeof scale);
    memcpy(block + sizeof scale, halves, sizeof halves);
    return;
  }
  /* The largest key is that of the largest magnitude, and ends in its sign. */
  uint32_t key = 0, levels[BLOCK_LENGTH] ALIGNED;
  for (int i = 0; i < BLOCK_LENGTH; i++)
    key = MAX(key, get_bits(changes[i]) << 1 | get_bits(changes[i]) >> 31);
  /* The floor keeps the reciprocal finite. */
  float peak = get_float(MAX(key >> 1, get_bits(0x1p-100f)));
  /* Two bits hold -1, 0, 1 and 2 times the scale, which has the sign of the largest change. */
  scale = bits == 4 ? peak / 7 : peak * (key & 1 ? -0.4f : 0.4f);
  float factor = 1 / scale;
  int32_t zero_level = get_zero_level(bits), max_level = bits == 4 ? 7 : 2;
  for (int i = 0; i < BLOCK_LENGTH; i++) {
    int32_t level = round_to_integer(changes[i] * factor);
    if (bits == 2) level = MIN(MAX(level, -zero_level), max_level);
    words[i] |= round_to_half(changes[i] - (float)level * scale) >> 16;
    levels[i] = level + zero_level;
  }
  memcpy(block, &scale, sizeof scale);
  pack_block(levels, bits, block + sizeof scale);
}

/* Write what one block of an update subtracts from each weight. */
INLINE void decode_update_block(const uint8_t *block, UpdateFormat format,
                                float *restrict decrements) {
  /* weight - (0 - change) keeps the sign of a weight of -0; weight - (-0 - change) is the sum. */
  float scale, zero = format.keeps_zero_sign ? 0.0f : -0.0f;
  memcpy(&scale, block, sizeof scale);
  block += sizeof scale;
  if (format.bits == PRECISE_UPDATE_BITS) {
    uint16_t halves[BLOCK_LENGTH];
    memcpy(halves, block, sizeof halves);
    for (int i = 0; i < BLOCK_LENGTH; i++)
      decrements[i] = zero - get_float((uint32_t)halves[i] << 16);
    return;
  }
  uint32_t levels[BLOCK_LENGTH] ALIGNED;
  if (format.bits == 4)
    unpack_block(block, 4, levels);
  else
    unpack_block(block, 2, levels);
  int32_t zero_level = get_zero_level(format.bits);
  for (int i = 0; i < BLOCK_LENGTH; i += LANES) {
    f32v changes = __builtin_convertvector(AT(i32v, levels + i) - zero_level, f32v) * scale;
    AT(f32v, decrements + i) = broadcast(zero) - changes;
  }
}

INLINE void subtract_block(const float *restrict decrements, long count,
                           const float *restrict weights, float *restrict new_weights) {
  prefetch_ahead(weights, BLOCK_LENGTH * sizeof(float));
  long i = 0;
  for (; i + LANES <= count; i += LANES)
    stream_vector(new_weights + i, AT(f32v, weights + i) - AT(const f32v, decrements + i));
  for (; i < count; i++) new_weights[i] = weights[i] - decrements[i];
}

/* Add one block of an update to the first count weights. */
INLINE void update_block(const uint8_t *block, UpdateFormat format, long count,
                         const float *restrict weights, float *restrict new_weights) {
  float decrements[BLOCK_LENGTH] ALIGNED;
  decode_update_block(block, format, decrements);
  subtract_block(decrements, count, weights, new_weights);
}

/* Adding the decrement back restores most weights exactly. The residuals of a block repair the
   others: a word with their number, then a word for each. Its low byte is the weight's index, and
   its high byte the difference of the bit patterns, or zero if that takes two words after the
   last of these. */
INLINE u32v predict_old_bits(f32v new_weights, f32v decrements) {
  f32v weights = new_weights + decrements;
  return (u32v)weights & (u32v)(weights == weights); /* A NaN has unspecified bits. */
}

/* Like subtract_block for a whole block. Return the end of its residuals. */
INLINE uint16_t *subtract_reversibly(const float *restrict decrements,
                                     const float *restrict weights, float *restrict new_weights,
                                     uint16_t *restrict residuals) {
  int32_t differences[BLOCK_LENGTH + LANES] ALIGNED, indexes[BLOCK_LENGTH] ALIGNED;
  long count = 0;
  prefetch_ahead(weights, BLOCK_LENGTH * sizeof(float));
  UNROLL for (int i = 0; i < BLOCK_LENGTH; i += LANES) {
    f32v old = AT(const f32v, weights + i), decrement = AT(const f32v, decrements + i);
    i32v difference = (i32v)((u32v)old - predict_old_bits(old - decrement, decrement));
    i32v lanes = (i32v){EACH_LANE(LANE_INDEX, 0)} + i;
    stream_vector(new_weights + i, old - decrement);
    int nonzero_count = compress_lanes(&difference, &lanes);
    AT(i32v, differences + count) = difference, AT(i32v, indexes + count) = lanes;
    count += nonzero_count;
  }
  AT(i32v, differences + count) = (i32v){0};
  *residuals++ = count;
  for (long i = 0; i < count; i += LANES) {
    i32v difference = AT(i32v, differences + i), is_short = (u32v)difference + 128 < 256;
    store_halves(residuals + i, AT(i32v, indexes + i) | (difference & is_short) << 8);
  }
  uint16_t *end = residuals + count;
  for (long i = 0; i < count; i += LANES) {
    i32v difference = AT(i32v, differences + i), unused_lanes = {0};
    difference &= (u32v)difference + 128 >= 256;
    int long_count = compress_lanes(&difference, &unused_lanes);
    AT(i32v, end) = difference, end += 2 * long_count;
  }
  return end;
}

/* Return the end of the residuals. None are recorded if residuals is NULL. */
static uint16_t *update_segment(const Segment *segment, UpdateFormat format, const uint8_t *blocks,
                                const float *weights, float *new_weights, uint16_t *residuals) {
  for (long i = 0; i < segment->weight_count; i += BLOCK_LENGTH) {
    long count = MIN(BLOCK_LENGTH, segment->weight_count - i), offset = segment->weight_offset + i;
    float decrements[BLOCK_LENGTH] ALIGNED;
    decode_update_block(blocks + get_update_size(i, format.bits), format, decrements);
    if (!residuals) {
      subtract_block(decrements, count, weights + offset, new_weights + offset);
    } else if (count == BLOCK_LENGTH) {
      residuals = subtract_reversibly(decrements, weights + offset, new_weights + offset, residuals);
    } else {
      float padded[BLOCK_LENGTH] ALIGNED = {0}, results[BLOCK_LENGTH] ALIGNED;
      memcpy(padded, weights + offset, count * sizeof(float));
      residuals = subtract_reversibly(decrements, padded, results, residuals);
      memcpy(new_weights + offset, results, count * sizeof(float));
    }
  }
  return residuals;
}

/* Invert update_segment; weights may be new_weights. Return the next segment's residuals, or NULL
   if those of this one reach beyond end. */
static const uint16_t *revert_segment(const Segment *segment, UpdateFormat format,
                                      const uint8_t *blocks, const float *new_weights,
                                      float *weights, const uint16_t *residuals,
                                      const uint16_t *end) {
  for (long i = 0; i < segment->weight_count; i += BLOCK_LENGTH) {
    long count = MIN(BLOCK_LENGTH, segment->weight_count - i), offset = segment->weight_offset + i;
    float decrements[BLOCK_LENGTH] ALIGNED;
    uint32_t bits[BLOCK_LENGTH] ALIGNED = {0};
    decode_update_block(blocks + get_update_size(i, format.bits), format, decrements);
    memcpy(bits, new_weights + offset, count * sizeof *bits);
    for (int j = 0; j < BLOCK_LENGTH; j += LANES)
      AT(u32v, bits + j) = predict_old_bits(AT(f32v, bits + j), AT(f32v, decrements + j));
    if (residuals == end || *residuals >= end - residuals) return NULL;
    const uint16_t *words = residuals + 1, *words_end = residuals = words + *residuals;
    while (words < words_end) {
      uint16_t word = *words++;
      uint32_t difference = (int8_t)(word >> 8);
      if (!difference && end - residuals < 2) return NULL;
      if (!difference) memcpy(&difference, residuals, sizeof difference), residuals += 2;
      bits[word & 0xff] += difference;
    }
    memcpy(weights + offset, bits, count * sizeof *bits);
  }
  return residuals;
}
