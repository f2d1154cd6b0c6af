/* Linear combinations of blocks over GF(prime), for 53 <= prime <= 4093. */
#pragma once
#include "packing.h"

/* With |coefficient| < 2^11, this many products and one residue fit in an int32. */
enum { MAX_INT16_TERMS = 16, MAX_SYMBOL_TERMS = 128 };

/* Return value mod prime in [0, prime). The first quotient is inexact, the second exact. */
INLINE int32_t reduce(int32_t value, int32_t prime, float inverse) {
  value -= (int32_t)((float)value * inverse) * prime;
  value += 16 * prime;
  return value - (int32_t)(((float)value + 0.5f) * inverse) * prime;
}

INLINE void reduce_block(int32_t *sums, int prime) {
  float inverse = 1.0f / prime;
  for (int i = 0; i < BLOCK_LENGTH; i++) sums[i] = reduce(sums[i], prime, inverse);
}

/* Return LANES values from index of an int8 or int16 vector, as int16 in the low half of a word. */
INLINE i32v load_terms(const void *values, const int item_size, long index) {
  if (item_size == 2) return load_halves((const uint16_t *)values + index);
  const int8_t *source = (const int8_t *)values + index;
#if LANES == 16
  return (i32v)_mm512_cvtepi8_epi32(_mm_loadu_si128((const __m128i *)source));
#elif LANES == 8
  return (i32v)_mm256_cvtepi8_epi32(_mm_loadl_epi64((const __m128i *)source));
#else
  return (i32v){source[0], source[1], source[2], source[3]};
#endif
}

INLINE void add_block(const void *values, const int item_size, long index, int32_t coefficient,
                      int32_t *sums) {
  prefetch_ahead((const char *)values + index * item_size, BLOCK_LENGTH * item_size);
  UNROLL for (int i = 0; i < BLOCK_LENGTH; i += LANES) {
    i32v terms = load_terms(values, item_size, index + i);
    AT(i32v, sums + i) =
        accumulate_pairs(AT(i32v, sums + i), terms, (i32v){0} + (coefficient & 0xffff));
  }
}

/* code->coefficients is [input_count, stripe_count]; the inputs are int8 or int16 vectors. */
static void encode_blocks(const Code *code, uint8_t *message) {
  for (long block = code->start; block < code->stop; block++) {
    int32_t sums[BLOCK_LENGTH] ALIGNED;
    clear_block(sums);
    long first = block * code->stripe_count, term_count = 0;
    long stripe_count = MIN(code->stripe_count, code->vector_block_count - first);
    for (long input = 0; input < code->input_count; input++)
      for (long stripe = 0; stripe < stripe_count; stripe++) {
        long index = (first + stripe) * BLOCK_LENGTH;
        int32_t coefficient = code->coefficients[input * code->stripe_count + stripe];
        if (coefficient == 0) continue;
        if (term_count++ == MAX_INT16_TERMS) reduce_block(sums, code->prime), term_count = 1;
        if (code->item_sizes[input] == 1)
          add_block(code->inputs[input], 1, index, coefficient, sums);
        else
          add_block(code->inputs[input], 2, index, coefficient, sums);
      }
    reduce_block(sums, code->prime);
    pack_block((uint32_t *)sums, code->symbol_bits,
               message + block * get_block_size(code->symbol_bits));
  }
}

/* Store the symbols of two messages in the low and high halves of pairs. */
INLINE void unpack_pair(const uint8_t *restrict low, const uint8_t *restrict high, int bits,
                        uint32_t *restrict pairs) {
  if (bits == 8) {
    UNROLL for (int i = 0; i < BLOCK_LENGTH / 4; i += LANES) {
      u32v low_words = AT(u32v, low + 4 * i), high_words = AT(u32v, high + 4 * i);
      UNROLL for (int part = 0; part < 4; part++) AT(u32v, pairs + part * BLOCK_LENGTH / 4 + i) =
          (low_words >> 8 * part & 0xff) | (high_words >> 8 * part << 16 & 0xff0000);
    }
    return;
  }
  uint32_t symbols[BLOCK_LENGTH] ALIGNED;
  unpack_block(low, bits, pairs);
  unpack_block(high, bits, symbols);
  UNROLL for (int i = 0; i < BLOCK_LENGTH; i += LANES) AT(u32v, pairs + i) |= AT(u32v, symbols + i)
                                                                              << 16;
}

INLINE void combine_pairs(const uint32_t *pairs, const int32_t *coefficients, long input_count,
                          int prime, int32_t *sums) {
  clear_block(sums);
  for (long first = 0; first < input_count; first += MAX_SYMBOL_TERMS) {
    for (int i = 0; i < BLOCK_LENGTH; i += 8 * LANES) {
      i32v partial[8];
      UNROLL for (int v = 0; v < 8; v++) partial[v] = AT(i32v, sums + i + v * LANES);
      for (long input = first; input < MIN(input_count, first + MAX_SYMBOL_TERMS); input += 2) {
        uint32_t high = input + 1 < input_count ? coefficients[input + 1] : 0;
        i32v factors = (i32v){0} + (int32_t)((uint16_t)coefficients[input] | high << 16);
        UNROLL for (int v = 0; v < 8; v++) partial[v] +=
            multiply_pairs(AT(i32v, pairs + input / 2 * BLOCK_LENGTH + i + v * LANES), factors);
      }
      UNROLL for (int v = 0; v < 8; v++) AT(i32v, sums + i + v * LANES) = partial[v];
    }
    reduce_block(sums, prime);
  }
}

enum {
  MAX_BYTE_INPUTS = 32,            /* Their sum, with coefficients below 256, is below 2^21. */
  BYTE_ROWS = LANES == 16 ? 3 : 2, /* Rows whose sums fit in the registers. */
};

/* Apply row_count rows to one block of byte symbols, and write each row's residues to outputs.
   factors is [row][pair of inputs], with nonnegative coefficients. */
INLINE void combine_bytes(const int row_count, const Code *code, long offset,
                          const int32_t (*factors)[MAX_BYTE_INPUTS / 2], uint16_t *const *outputs) {
  long input_count = code->input_count;
  int prime = code->prime;
  float inverse = 1.0f / prime;
  for (long i = 0; i < BLOCK_LENGTH / 4; i += LANES, offset += 4 * LANES) {
    i32v sums[BYTE_ROWS][4];
    UNROLL for (int n = 0; n < 4 * row_count; n++) sums[n / 4][n % 4] = (i32v){0};
    for (long input = 0; input < input_count; input += 2) {
      const uint8_t *first = (const uint8_t *)code->inputs[input] + offset;
      const uint8_t *second =
          (const uint8_t *)code->inputs[MIN(input + 1, input_count - 1)] + offset;
      prefetch_range(first, 1024, 1), prefetch_range(second, 1024, 1);
      u32v a = AT(const u32v, first), b = AT(const u32v, second);
      u32v halves[2] = {(a & 0xffff) | b << 16, a >> 16 | (b & 0xffff0000)};
      UNROLL for (int part = 0; part < 4; part++) {
        i32v symbols = (i32v)(halves[part / 2] >> part % 2 * 8 & 0xff00ff);
        UNROLL for (int row = 0; row < row_count; row++) {
          sums[row][part] =
              accumulate_pairs(sums[row][part], symbols, (i32v){0} + factors[row][input / 2]);
        }
      }
    }
    UNROLL for (int n = 0; n < 4 * row_count; n++) {
      i32v sum = sums[n / 4][n % 4];
      f32v quotients = (__builtin_convertvector(sum, f32v) + 0.5f) * inverse;
      sum -= __builtin_convertvector(quotients, i32v) * prime;
      store_halves(outputs[n / 4] + n % 4 * BLOCK_LENGTH / 4 + i, sum);
    }
  }
}

/* decode_blocks for at most MAX_BYTE_INPUTS messages of 8-bit symbols and as many rows. */
static long decode_byte_blocks(const Code *code, uint16_t *residues) {
  int32_t factors[MAX_BYTE_INPUTS][MAX_BYTE_INPUTS / 2] = {0};
  uint16_t spare[MAX_BYTE_INPUTS][BLOCK_LENGTH] ALIGNED, *outputs[MAX_BYTE_INPUTS];
  for (long row = 0; row < code->row_count; row++)
    for (long input = 0; input < code->input_count; input++) {
      int32_t coefficient = code->coefficients[row * code->input_count + input];
      factors[row][input / 2] |= (coefficient + code->prime) % code->prime << input % 2 * 16;
    }
  for (long block = code->start; block < code->stop; block++) {
    for (long row = 0; row < code->row_count; row++) {
      long output_block = block * code->stripe_count + row;
      int is_output = row < code->stripe_count && output_block < code->vector_block_count;
      outputs[row] = is_output ? residues + output_block * BLOCK_LENGTH : spare[row];
    }
    for (long row = 0; row < code->row_count; row += BYTE_ROWS) {
      UNROLL for (int count = 1; count <= BYTE_ROWS; count++) {
        if (count == MIN(BYTE_ROWS, code->row_count - row))
          combine_bytes(count, code, block * BLOCK_LENGTH, factors + row, outputs + row);
      }
    }
    for (long row = code->stripe_count; row < code->row_count; row++) {
      uint16_t syndromes = 0;
      for (int i = 0; i < BLOCK_LENGTH; i++) syndromes |= spare[row][i];
      for (int i = 0; syndromes; i++)
        if (spare[row][i]) return block * BLOCK_LENGTH + i;
    }
  }
  return -1;
}

/* code->coefficients is [row_count, input_count]: one row per stripe, then the parity checks.
   Return the index of a symbol that fails a parity check, or -1. */
static long decode_blocks(const Code *code, uint16_t *residues) {
  long input_count = code->input_count, failed_index = -1;
  if (code->symbol_bits == 8 && MAX(input_count, code->row_count) <= MAX_BYTE_INPUTS)
    return decode_byte_blocks(code, residues);
  uint32_t *pairs = aligned_alloc(64, (input_count / 2 + 1) * BLOCK_LENGTH * sizeof *pairs);
  if (!pairs) return OUT_OF_MEMORY;
  for (long block = code->start; block < code->stop && failed_index < 0; block++) {
    long offset = block * get_block_size(code->symbol_bits);
    /* Few long runs per block use the memory bus better than one short run per message. */
    long run_size = 8 * get_block_size(code->symbol_bits);
    for (long input = block % 8; input < input_count; input += 8)
      prefetch_range(code->inputs[input], offset + run_size + run_size / 4, run_size);
    for (long input = 0; input < input_count; input += 2)
      unpack_pair((const uint8_t *)code->inputs[input] + offset,
                  (const uint8_t *)code->inputs[MIN(input + 1, input_count - 1)] + offset,
                  code->symbol_bits, pairs + input / 2 * BLOCK_LENGTH);
    for (long row = 0; row < code->row_count; row++) {
      int32_t sums[BLOCK_LENGTH] ALIGNED, syndromes = 0;
      long output_block = block * code->stripe_count + row;
      combine_pairs(pairs, code->coefficients + row * input_count, input_count, code->prime, sums);
      if (row >= code->stripe_count) {
        for (int i = 0; i < BLOCK_LENGTH; i++) syndromes |= sums[i];
        for (int i = 0; syndromes && i < BLOCK_LENGTH; i++)
          if (sums[i]) failed_index = block * BLOCK_LENGTH + i;
      } else if (output_block < code->vector_block_count) {
        for (int i = 0; i < BLOCK_LENGTH; i++) residues[output_block * BLOCK_LENGTH + i] = sums[i];
      }
    }
  }
  free(pairs);
  return failed_index;
}

static void lift_residues(const uint16_t *residues, const int32_t *reference, int32_t *output,
                          long length, int prime, int accumulate) {
  float inverse = 1.0f / prime;
  for (long i = 0; i < length; i++) {
    int32_t value = residues[i] > prime / 2 ? residues[i] - prime : residues[i];
    if (reference) {
      int32_t lowest = reference[i] - prime / 2;
      value = lowest + reduce(residues[i] - lowest, prime, inverse);
    }
    output[i] = accumulate ? output[i] + value : value;
  }
}
