/* BLAKE3, for the thousands of small chunks of an update. The library releases the GIL for each. */
#pragma once
#include "vector.h"

enum { HASH_BLOCK_SIZE = 64, HASH_BLOCK_WORDS = 16, HASH_ROUND_COUNT = 7 };
enum { IS_LEAF_START = 1, IS_LEAF_END = 2, IS_PARENT = 4, IS_ROOT = 8 };

static const uint32_t HASH_IV[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A,
                                    0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19};

#define ROTATE_RIGHT(x, count) ((x) >> (count) | (x) << (32 - (count)))

/* Apply the quarter round to the columns of state, or with slope 1 to its diagonals. */
INLINE void mix_state(u32v state[16], const u32v words[8], int slope) {
  UNROLL for (int i = 0; i < 4; i++) {
    u32v *a = state + i, *b = state + 4 + (i + slope) % 4;
    u32v *c = state + 8 + (i + 2 * slope) % 4, *d = state + 12 + (i + 3 * slope) % 4;
    *a += *b + words[2 * i], *d = ROTATE_RIGHT(*d ^ *a, 16);
    *c += *d, *b = ROTATE_RIGHT(*b ^ *c, 12);
    *a += *b + words[2 * i + 1], *d = ROTATE_RIGHT(*d ^ *a, 8);
    *c += *d, *b = ROTATE_RIGHT(*b ^ *c, 7);
  }
}

INLINE void apply_hash_rounds(u32v state[16], u32v words[HASH_BLOCK_WORDS]) {
  static const int PERMUTATION[] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
  UNROLL for (int round = 0; round < HASH_ROUND_COUNT; round++) {
    mix_state(state, words, 0);
    mix_state(state, words + 8, 1);
    u32v permuted[HASH_BLOCK_WORDS];
    UNROLL for (int i = 0; i < HASH_BLOCK_WORDS; i++) permuted[i] = words[PERMUTATION[i]];
    UNROLL for (int i = 0; i < HASH_BLOCK_WORDS; i++) words[i] = permuted[i];
  }
}

/* Load the block at offset + lane * node_size into each lane, with zeros from size on. */
INLINE void load_hash_blocks(const uint8_t *data, long size, long offset, long node_size,
                             u32v words[HASH_BLOCK_WORDS]) {
  uint8_t blocks[LANES][HASH_BLOCK_SIZE];
  for (int lane = 0; lane < LANES; lane++, offset += node_size) {
    if (offset + HASH_BLOCK_SIZE <= size) {
      memcpy(blocks[lane], data + offset, HASH_BLOCK_SIZE);
    } else {
      memset(blocks[lane], 0, HASH_BLOCK_SIZE);
      if (offset < size) memcpy(blocks[lane], data + offset, size - offset);
    }
  }
  UNROLL for (int first = 0; first < HASH_BLOCK_WORDS; first += LANES) {
    f32v rows[LANES];
    UNROLL for (int lane = 0; lane < LANES; lane++) rows[lane] = AT(f32v, blocks[lane] + 4 * first);
    transpose_vectors(rows);
    UNROLL for (int i = 0; i < LANES; i++) words[first + i] = (u32v)rows[i];
  }
}

/* Hash one level of the tree, a node in each lane, and return the number of its digests. Leaves
   have HASH_LEAF_SIZE bytes, except the last. A parent has two digests, and output may be data. */
static long hash_nodes(const uint8_t *data, long size, int is_parent, int may_be_root,
                       uint8_t *output) {
  long node_size = is_parent ? HASH_BLOCK_SIZE : HASH_LEAF_SIZE;
  long count = size ? (size + node_size - 1) / node_size : 1;
  uint32_t end_flags = is_parent ? IS_PARENT : IS_LEAF_END;
  if (may_be_root && count == 1) end_flags |= IS_ROOT;
  for (long first = 0; first < count; first += LANES) {
    u32v digests[8], counters = {0};
    i32v sizes;
    for (int lane = 0; lane < LANES; lane++) {
      long remaining_size = size - (first + lane) * node_size;
      sizes[lane] = remaining_size < node_size ? remaining_size : node_size;
      counters[lane] = is_parent ? 0 : first + lane;
    }
    UNROLL for (int i = 0; i < 8; i++) digests[i] = (u32v){0} + HASH_IV[i];
    for (int offset = 0; offset == 0 || offset < sizes[0]; offset += HASH_BLOCK_SIZE) {
      u32v state[16], words[HASH_BLOCK_WORDS];
      load_hash_blocks(data, size, first * node_size + offset, node_size, words);
      u32v is_last = (u32v)(sizes <= offset + HASH_BLOCK_SIZE);
      u32v has_ended = offset ? (u32v)(sizes <= offset) : (u32v){0};
      UNROLL for (int i = 0; i < 8; i++) state[i] = digests[i];
      UNROLL for (int i = 0; i < 4; i++) state[8 + i] = (u32v){0} + HASH_IV[i];
      state[12] = counters, state[13] = (u32v){0};
      state[14] = (is_last & (u32v)(sizes - offset)) | (~is_last & HASH_BLOCK_SIZE);
      state[15] = (is_last & end_flags) | (offset || is_parent ? 0 : IS_LEAF_START);
      apply_hash_rounds(state, words);
      UNROLL for (int i = 0; i < 8; i++) {
        digests[i] = (has_ended & digests[i]) | (~has_ended & (state[i] ^ state[8 + i]));
      }
    }
    for (int lane = 0; lane < LANES && first + lane < count; lane++)
      for (int i = 0; i < 8; i++) {
        uint32_t word = digests[i][lane];
        memcpy(output + (first + lane) * HASH_SIZE + 4 * i, &word, 4);
      }
  }
  return count;
}

/* size must be below 2^31. scratch holds a digest for each leaf, and receives the result. */
static void compute_digest(const uint8_t *data, long size, uint8_t *scratch) {
  for (long count = hash_nodes(data, size, 0, 1, scratch); count > 1; count = (count + 1) / 2) {
    hash_nodes(scratch, count / 2 * HASH_BLOCK_SIZE, 1, count == 2, scratch);
    if (count % 2) /* The odd node joins the next level. */
      memcpy(scratch + count / 2 * HASH_SIZE, scratch + (count - 1) * HASH_SIZE, HASH_SIZE);
  }
}
