/* The randomized Hadamard rotation of one segment, and rounding with dither. The butterfly
   stages run in order of increasing stride at every vector width. */
#pragma once
#include "kernels.h"
#include "vector.h"

#define PARTNER_LANE(lane, stride) ((lane) ^ (stride))
#define LANE_SIGN(lane, stride) ((lane) & (stride) ? -1.0f : 1.0f)
#ifdef INTRINSIC
#define BUTTERFLY(x, stride) \
  multiply_add(x, (f32v){EACH_LANE(LANE_SIGN, stride)}, SHUFFLE(x, x, PARTNER_LANE, stride))
#else
#define BUTTERFLY(x, stride) \
  (x * (f32v){EACH_LANE(LANE_SIGN, stride)} + SHUFFLE(x, x, PARTNER_LANE, stride))
#endif

enum { RADIX = 8 };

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
      f32v vectors[RADIX];
      UNROLL for (int v = 0; v < radix; v++) vectors[v] = AT(f32v, values + i + v * stride);
      transform_vectors(vectors, radix);
      UNROLL for (int v = 0; v < radix; v++) AT(f32v, values + i + v * stride) = vectors[v];
    }
}

/* Run the stages from stride up to length / 2. */
static void finish_transform(float *values, long length, long stride) {
  for (; stride * RADIX <= length; stride *= RADIX)
    transform_strided(values, length, stride, RADIX);
  if (stride * 4 == length) transform_strided(values, length, stride, 4);
  if (stride * 2 == length) transform_strided(values, length, stride, 2);
}

/* The sign of value i is bit 31 - i / 16 % 32 of word i / 512 * 16 + i % 16. */
INLINE f32v apply_signs(f32v values, const uint32_t *signs, unsigned long index) {
  u32v words = AT(u32v, signs + index / 512 * 16 + index % 16);
  return (f32v)((u32v)values ^ (words << (index / 16 % 32) & 0x80000000u));
}

/* Write the unnormalized transform of input to output: of float32 values times signs if signs is
   not NULL, else of int32 values. input may equal output. */
INLINE void transform_segment(const void *input, const uint32_t *signs, long length,
                              float *output) {
  for (long first = 0; first < length; first += MIN_SEGMENT_LENGTH) {
    for (long i = first; i < first + MIN_SEGMENT_LENGTH; i += RADIX * LANES) {
      const int32_t *words = (const int32_t *)input + i;
      f32v vectors[RADIX];
      prefetch_ahead(words, sizeof vectors);
      UNROLL for (int v = 0; v < RADIX; v++) vectors[v] =
          transform_lanes(signs ? apply_signs(AT(f32v, words + v * LANES), signs, i + v * LANES)
                                : __builtin_convertvector(AT(i32v, words + v * LANES), f32v));
      transform_vectors(vectors, RADIX);
      UNROLL for (int v = 0; v < RADIX; v++) AT(f32v, output + i + v * LANES) = vectors[v];
    }
    finish_transform(output + first, MIN_SEGMENT_LENGTH, RADIX * LANES);
  }
  finish_transform(output, length, MIN_SEGMENT_LENGTH);
}

/* A keyed variant of the lowbias32 integer hash. */
INLINE int32_t hash_counter(uint32_t counter, uint32_t key) {
  counter = (counter ^ counter >> 16) * 0x7feb352du;
  return (counter ^ counter >> 15 ^ key) * 0x846ca68bu;
}

/* Return the largest magnitude before dither in units of scale: NaN if the rotated gradient is not
   finite. values and energy are meaningful only if it is below 32767. */
static float quantize_segment(const Segment *segment, const float *gradient, const uint32_t *signs,
                              float scale, uint64_t dither_seed, int negate_dither,
                              int16_t *restrict values, float *energy, float *restrict scratch) {
  long length = segment->length, count = segment->weight_count;
  const float *input = gradient + segment->weight_offset;
  if (count < length) {
    input = memcpy(scratch, input, count * sizeof(float));
    memset(scratch + count, 0, (length - count) * sizeof(float));
  }
  if (!signs) __builtin_unreachable();
  transform_segment(input, signs, length, scratch);

  float factor = 1.0f / (scale * sqrtf(length)), amplitude = negate_dither ? -0x1p-32f : 0x1p-32f;
  uint32_t counter = dither_seed + segment->offset * 0x9e3779b9u, key = dither_seed >> 32, peak = 0;
  uint64_t square_sum = 0;
  for (long first = 0; first < length; first += MIN_SEGMENT_LENGTH) {
    u32v low = {0}, high = {0};
    for (long start = first; start < first + MIN_SEGMENT_LENGTH; start += BLOCK_LENGTH) {
      int16_t block[BLOCK_LENGTH] ALIGNED;
      /* Loading the next segment now overlaps memory traffic with arithmetic. */
      prefetch_range(gradient + segment->weight_offset, 4 * (count + start), 4 * BLOCK_LENGTH);
      for (int i = 0; i < BLOCK_LENGTH; i++, counter += 0x9e3779b9u) {
        float value = scratch[start + i], dither = (float)hash_counter(counter, key) * amplitude;
        peak = MAX(peak, get_bits(value) & 0x7fffffff);
        block[i] = round_to_integer(value * factor + dither);
      }
      for (int i = 0; i < BLOCK_LENGTH; i += 2 * LANES) {
        u32v squares = (u32v)multiply_pairs(AT(i32v, block + i), AT(i32v, block + i));
        low += squares & 0xffff, high += squares >> 16;
      }
      stream_bytes(values + segment->offset + start, block, sizeof block);
    }
    for (int lane = 0; lane < LANES; lane++) square_sum += low[lane] + ((uint64_t)high[lane] << 16);
  }
  *energy = square_sum;
  return isfinite(get_float(peak)) ? get_float(peak) * factor : NAN;
}

/* Write the segment's gradient, padding included, to output. */
static void unrotate_segment(const Segment *segment, const int32_t *total, const uint32_t *signs,
                             float scale, float *output) {
  long length = segment->length;
  float factor = scale / sqrtf(length);
  transform_segment(total + segment->offset, NULL, length, output);
  for (long i = 0; i < length; i += LANES)
    AT(f32v, output + i) = apply_signs(AT(f32v, output + i), signs, i) * factor;
}

static void dequantize_segment(const Segment *segment, const int32_t *total, const uint32_t *signs,
                               float scale, float *gradient, float *scratch) {
  unrotate_segment(segment, total, signs, scale, scratch);
  memcpy(gradient + segment->weight_offset, scratch, segment->weight_count * sizeof(float));
}
