/* The randomized Hadamard rotation of one segment. The butterfly stages run in
   order of increasing stride at every vector width. */
#pragma once
#include "kernels.h"
#include "vector.h"

#define PARTNER_LANE(lane, stride) ((lane) ^ (stride))
#define LANE_SIGN(lane, stride) ((lane) & (stride) ? -1.0f : 1.0f)
#define BUTTERFLY(x, stride) \
  add_exact_product(x, (f32v){EACH_LANE(LANE_SIGN, stride)}, SHUFFLE(x, x, PARTNER_LANE, stride))

enum {
  RADIX = 8,
  BLOCK_RADIX = LANES == 16 ? 16 : 8, /* Within a block; it takes half of the registers. */
};

INLINE f32v transform_lanes(f32v x) {
  x = BUTTERFLY(x, 1);
  x = BUTTERFLY(x, 2);
#if LANES >= 8
  x = BUTTERFLY(x, 4);
#endif
#if LANES >= 16
  x = BUTTERFLY(x, 8);
#endif
  return x;
}

INLINE void transform_vectors(f32v *vectors, const int count) {
  UNROLL for (int stride = 1; stride < count; stride *= 2) {
    UNROLL for (int i = 0; i < count; i++) {
      if (i & stride) continue;
      f32v low = vectors[i], high = vectors[i + stride];
      vectors[i] = low + high, vectors[i + stride] = low - high;
    }
  }
}

INLINE void transform_strided(float *values, long length, long stride, const int radix) {
  for (long first = 0; first < length; first += radix * stride)
    for (long i = first; i < first + stride; i += LANES) {
      f32v vectors[BLOCK_RADIX];
      UNROLL for (int v = 0; v < radix; v++) vectors[v] = AT(f32v, values + i + v * stride);
      transform_vectors(vectors, radix);
      UNROLL for (int v = 0; v < radix; v++) AT(f32v, values + i + v * stride) = vectors[v];
    }
}

/* Run the stages from stride up to length / 2. */
INLINE void finish_transform(float *values, long length, long stride, const int radix) {
  for (; stride * radix <= length; stride *= radix)
    transform_strided(values, length, stride, radix);
  if (stride * 4 == length) transform_strided(values, length, stride, 4);
  if (stride * 2 == length) transform_strided(values, length, stride, 2);
}

/* The sign of value i is bit 31 - i / 16 % 32 of word i / 512 * 16 + i % 16. values starts at
   index + step, which must not carry into the bits of index. */
INLINE f32v apply_signs(f32v values, const uint32_t *signs, unsigned long index, const int step) {
  u32v words = AT(u32v, signs + index / 512 * 16 + index % 16 + step % 16) << (index / 16 % 32);
  return (f32v)((u32v)values ^ (words << step / 16 & 0x80000000u));
}

/* Write the unnormalized transform of MIN_SEGMENT_LENGTH inputs to output: of float32 values times
   signs if signs is not NULL, else of int32 values. input may equal output. */
INLINE void transform_block(const void *input, const uint32_t *signs, float *output) {
  for (long i = 0; i < MIN_SEGMENT_LENGTH; i += BLOCK_RADIX * LANES) {
    const int32_t *words = (const int32_t *)input + i;
    f32v vectors[BLOCK_RADIX];
    prefetch_ahead(words, sizeof vectors);
    UNROLL for (int v = 0; v < BLOCK_RADIX; v++) vectors[v] =
        transform_lanes(signs ? apply_signs(AT(f32v, words + v * LANES), signs, i, v * LANES)
                              : __builtin_convertvector(AT(i32v, words + v * LANES), f32v));
    transform_vectors(vectors, BLOCK_RADIX);
    UNROLL for (int v = 0; v < BLOCK_RADIX; v++) AT(f32v, output + i + v * LANES) = vectors[v];
  }
  finish_transform(output, MIN_SEGMENT_LENGTH, BLOCK_RADIX * LANES, BLOCK_RADIX);
}

/* Write the segment's gradient, padding included, to output. */
static void unrotate_segment(const Segment *segment, const int32_t *total, const uint32_t *signs,
                             float scale, float *output) {
  long length = segment->length;
  float factor = scale / sqrtf(length);
  for (long first = 0; first < length; first += MIN_SEGMENT_LENGTH)
    transform_block(total + segment->offset + first, NULL, output + first);
  finish_transform(output, length, MIN_SEGMENT_LENGTH, RADIX);
  for (long i = 0; i < length; i += LANES)
    AT(f32v, output + i) = apply_signs(AT(f32v, output + i), signs, i, 0) * factor;
}

static void dequantize_segment(const Segment *segment, const int32_t *total, const uint32_t *signs,
                               float scale, float *gradient, float *scratch) {
  unrotate_segment(segment, total, signs, scale, scratch);
  memcpy(gradient + segment->weight_offset, scratch, segment->weight_count * sizeof(float));
}
