/* Vector types of the target's native width. Kernels must give the same bits at every width. */
#pragma once
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "sizes.h"

#define INLINE static inline __attribute__((always_inline))
#ifdef __clang__
#define UNROLL _Pragma("clang loop unroll(full)")
#else
#define UNROLL _Pragma("GCC unroll 32")
#endif
#define ALIGNED __attribute__((aligned(64)))

#if defined(__AVX512F__)
#include <immintrin.h>
#define LANES 16
#define EACH_LANE(f, x)                                                                     \
  f(0, x), f(1, x), f(2, x), f(3, x), f(4, x), f(5, x), f(6, x), f(7, x), f(8, x), f(9, x), \
      f(10, x), f(11, x), f(12, x), f(13, x), f(14, x), f(15, x)
#define INTRINSIC(name) _mm512_##name
typedef __m512i integer_register;
#elif defined(__AVX2__) && defined(__FMA__)
#include <immintrin.h>
#define LANES 8
#define EACH_LANE(f, x) f(0, x), f(1, x), f(2, x), f(3, x), f(4, x), f(5, x), f(6, x), f(7, x)
#define INTRINSIC(name) _mm256_##name
typedef __m256i integer_register;
#else
#define LANES 4
#define EACH_LANE(f, x) f(0, x), f(1, x), f(2, x), f(3, x)
#endif

/* Every vector type may be unaligned and may alias its element type. */
#define VECTOR_OF(bytes) __attribute__((vector_size(bytes), aligned(1), may_alias))
typedef float f32v VECTOR_OF(4 * LANES);
typedef int32_t i32v VECTOR_OF(4 * LANES);
typedef uint32_t u32v VECTOR_OF(4 * LANES);
typedef uint16_t u16_half_vector VECTOR_OF(2 * LANES);
#define AT(type, pointer) (*(type *)(pointer))

#define CONSTANT_LANE(lane, x) (x)
#define LANE_INDEX(lane, x) (lane)
#ifdef __clang__
#define SHUFFLE(a, b, index, x) __builtin_shufflevector(a, b, EACH_LANE(index, x))
#else
#define SHUFFLE(a, b, index, x) __builtin_shuffle(a, b, (i32v){EACH_LANE(index, x)})
#endif

INLINE f32v broadcast(float value) { return (f32v){EACH_LANE(CONSTANT_LANE, value)}; }

INLINE f32v multiply_add(f32v a, f32v b, f32v c) {
#ifdef INTRINSIC
  return INTRINSIC(fmadd_ps)(a, b, c);
#else
  UNROLL for (int lane = 0; lane < LANES; lane++) c[lane] = fmaf(a[lane], b[lane], c[lane]);
  return c;
#endif
}

/* Return a * b + c, where a * b is exact, so that fusing the two does not change the result. */
INLINE f32v add_exact_product(f32v a, f32v b, f32v c) {
#ifdef INTRINSIC
  return multiply_add(a, b, c);
#else
  return a * b + c;
#endif
}

#define ZIP_LOW(lane, x) ((lane) / 2 + (lane) % 2 * LANES)
#define ZIP_HIGH(lane, x) (ZIP_LOW(lane, x) + LANES / 2)

INLINE void transpose_vectors(f32v rows[LANES]) {
  UNROLL for (int stage = 1; stage < LANES; stage *= 2) {
    f32v zipped[LANES];
    UNROLL for (int i = 0; i < LANES / 2; i++) {
      zipped[2 * i] = SHUFFLE(rows[i], rows[i + LANES / 2], ZIP_LOW, 0);
      zipped[2 * i + 1] = SHUFFLE(rows[i], rows[i + LANES / 2], ZIP_HIGH, 0);
    }
    UNROLL for (int i = 0; i < LANES; i++) rows[i] = zipped[i];
  }
}

/* Request size bytes, starting distance bytes after address. Prefetching
   never faults, so the range may lie past the end of a buffer. */
INLINE void prefetch_range(const void *address, long distance, long size) {
  for (long i = 0; i < size; i += 64)
    __builtin_prefetch((const void *)((uintptr_t)address + distance + i));
}

INLINE void prefetch_ahead(const void *address, long size) { prefetch_range(address, 4096, size); }

/* Store without first reading the destination into the cache, if it is aligned. */
INLINE void stream_vector(void *destination, f32v value) {
#ifdef INTRINSIC
  if ((uintptr_t)destination % sizeof value == 0) return INTRINSIC(stream_ps)(destination, value);
#endif
  AT(f32v, destination) = value;
}

/* size is a multiple of 64. */
INLINE void stream_bytes(void *destination, const void *source, long size) {
  for (long i = 0; i < size; i += sizeof(f32v))
    stream_vector((char *)destination + i, AT(const f32v, (const char *)source + i));
}

/* Return LANES 16-bit values, zero-extended. */
INLINE i32v load_halves(const uint16_t *source) {
#if LANES == 16
  return (i32v)_mm512_cvtepu16_epi32(_mm256_loadu_si256((const __m256i *)source));
#elif LANES == 8
  return (i32v)_mm256_cvtepu16_epi32(_mm_loadu_si128((const __m128i *)source));
#else
  return __builtin_convertvector(AT(const u16_half_vector, source), i32v);
#endif
}

/* Return 2 * LANES values from index of an int8 or int16 vector, as int16. */
INLINE i32v load_pairs(const void *values, const int item_size, long index) {
  const char *source = (const char *)values + index * item_size;
  if (item_size == 2) return AT(const i32v, source);
#if LANES == 16
  return (i32v)_mm512_cvtepi8_epi16(_mm256_loadu_si256((const __m256i *)source));
#elif LANES == 8
  return (i32v)_mm256_cvtepi8_epi16(_mm_loadu_si128((const __m128i *)source));
#else
  int16_t pairs[2 * LANES];
  for (int i = 0; i < 2 * LANES; i++) pairs[i] = (int8_t)source[i];
  return AT(i32v, pairs);
#endif
}

/* Store the low 16 bits of each lane. */
INLINE void store_halves(uint16_t *destination, i32v values) {
#if LANES == 16
  _mm256_storeu_si256((__m256i *)destination, _mm512_cvtepi32_epi16((__m512i)values));
#elif LANES == 8
  __m256i low = (__m256i)(values & 0xffff);
  _mm_storeu_si128((__m128i *)destination,
                   _mm_packus_epi32(_mm256_castsi256_si128(low), _mm256_extracti128_si256(low, 1)));
#else
  AT(u16_half_vector, destination) = __builtin_convertvector(values, u16_half_vector);
#endif
}

INLINE uint32_t get_bits(float value) {
  uint32_t bits;
  memcpy(&bits, &value, sizeof bits);
  return bits;
}

INLINE float get_float(uint32_t bits) {
  float value;
  memcpy(&value, &bits, sizeof value);
  return value;
}

/* Round to the nearest integer, ties to even, for |value| < 2^22. */
INLINE int32_t round_to_integer(float value) {
  return (int32_t)(get_bits(value + 0x1.8p23f) - get_bits(0x1.8p23f));
}

/* Multiply 16-bit lanes and add adjacent products. */
INLINE i32v multiply_pairs(i32v a, i32v b) {
#ifdef INTRINSIC
  return (i32v)INTRINSIC(madd_epi16)((integer_register)a, (integer_register)b);
#else
  return (a << 16 >> 16) * (b << 16 >> 16) + (a >> 16) * (b >> 16);
#endif
}

/* Return sum + multiply_pairs(a, b). With intrinsics, GCC copies and spills the accumulators. */
INLINE i32v accumulate_pairs(i32v sum, i32v a, i32v b) {
#if defined(__AVX512VNNI__)
  __asm__("vpdpwssd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
#elif defined(INTRINSIC)
  i32v product;
  __asm__("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0" : "+v"(sum), "=v"(product) : "v"(a), "v"(b));
#else
  sum += multiply_pairs(a, b);
#endif
  return sum;
}

/* The same with b as a memory operand, which saves an instruction. */
INLINE i32v accumulate_loaded_pairs(i32v sum, i32v a, const i32v* b) {
#if defined(__AVX512VNNI__)
  __asm__("vpdpwssd %2, %1, %0" : "+v"(sum) : "v"(a), "m"(*b));
#elif defined(INTRINSIC)
  i32v product;
  __asm__("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0" : "+v"(sum), "=v"(product) : "v"(a), "m"(*b));
#else
  sum += multiply_pairs(a, *b);
#endif
  return sum;
}
