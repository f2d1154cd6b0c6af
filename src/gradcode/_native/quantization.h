/* Rotates and rounds a gradient whose factored parts are expanded only into the cache. */
#pragma once
#include "factored_matrix.h"
#include "rotation.h"

enum {
  RUN_LENGTH = 64, /* Values of each block that the last stages transform and round at a time. */
  /* The padding spreads the blocks' runs over the sets of the cache. */
  BLOCK_STRIDE = MIN_SEGMENT_LENGTH + RUN_LENGTH,
  MAX_BLOCK_COUNT = MAX_SEGMENT_LENGTH / MIN_SEGMENT_LENGTH,
};
#define COUNTER_STEP 0x9e3779b9u

/* values holds the flat gradient from start to stop: a plain part, or a band of a factored one. */
typedef struct {
  const GradientPart* parts;
  float* band;
  const float* values;
  long start, stop;
  long limit; /* Values from this index are not needed. */
  int status; /* OUT_OF_MEMORY once an expansion has failed. */
} GradientWindow;

static void move_window(GradientWindow* window, long index) {
  if (window->start <= index && index < window->stop) return;
  const GradientPart* part = window->parts;
  long start = 0;
  while (index >= start + part->length) start += part++->length;
  window->values = part->values, window->start = start, window->stop = start + part->length;
  if (part->values) return;
  long row_length = get_factored_row_length(&part->factored);
  long row = (index - start) / row_length / BAND_ROWS * BAND_ROWS;
  long needed_row_count = divide_up(MAX(window->limit, index + 1) - start, row_length) - row;
  long row_count = MIN(get_max_band_rows(&part->factored), round_up(needed_row_count, BAND_ROWS));
  if (expand_band(&part->factored, row, row + row_count, window->band))
    window->status = OUT_OF_MEMORY;
  window->values = window->band, window->start += row * row_length;
  window->stop = MIN(window->stop, window->start + row_count * row_length);
}

/* Return count values from index, padded with zeros to one block. They may be put in buffer. */
INLINE const float* read_gradient_block(GradientWindow* window, long index, long count,
                                        float* buffer) {
  for (long copied = 0, size; copied < count; copied += size) {
    move_window(window, index + copied);
    const float* values = window->values + (index + copied - window->start);
    size = MIN(count - copied, window->stop - index - copied);
    if (size == MIN_SEGMENT_LENGTH) return values;
    memcpy(buffer + copied, values, 4 * size);
  }
  memset(buffer + count, 0, 4 * (MIN_SEGMENT_LENGTH - count));
  return buffer;
}

/* A keyed variant of the lowbias32 integer hash. */
INLINE i32v hash_counters(u32v counters, uint32_t key) {
  counters = (counters ^ counters >> 16) * 0x7feb352du;
  return (i32v)((counters ^ counters >> 15 ^ key) * 0x846ca68bu);
}

#define BYTE_WORD(lane, x) ((lane) % (LANES / 4) * 4 + (lane) / (LANES / 4))

/* Return the values of two results of pack_halves as int8, in their original order. */
INLINE i32v narrow_to_bytes(i32v first, i32v second) {
#ifdef INTRINSIC
  i32v words = (i32v)INTRINSIC(packs_epi16)((integer_register)first, (integer_register)second);
  return SHUFFLE(words, words, BYTE_WORD, 0);
#else
  int8_t bytes[4 * LANES];
  for (int i = 0; i < 4 * LANES; i++)
    bytes[i] = (i < 2 * LANES ? first : second)[i % LANES] >> i / LANES % 2 * 16;
  return AT(i32v, bytes);
#endif
}

/* Run the stages across block_count transformed blocks, and round. next is prefetched. */
INLINE void round_blocks(const int block_count, const Quantization* job, long index, float* blocks,
                         const float* next) {
  const Segment* segment = &job->segments[index];
  float factor = 1.0f / (job->scales[index] * sqrtf(segment->length));
  f32v amplitude = broadcast(job->negate_dither ? -0x1p-32f : 0x1p-32f);
  uint32_t key = job->dither_seed >> 32,
           counter = job->dither_seed + segment->offset * COUNTER_STEP;
  u32v first_counters = (u32v){EACH_LANE(LANE_INDEX, 0)} * COUNTER_STEP + counter;
  int item_size = job->item_size;
  char* output = (char*)job->values + segment->offset * item_size;
  i32v peaks = {0};
  u32v low = {0}, high = {0}; /* The sums of squares, modulo 2^32 and divided by 2^16. */
  for (long first = 0; first < MIN_SEGMENT_LENGTH; first += RUN_LENGTH) {
    for (long i = first; i < first + RUN_LENGTH; i += LANES) {
      f32v vectors[MAX_BLOCK_COUNT];
      UNROLL for (int v = 0; v < block_count; v++) vectors[v] =
          AT(f32v, blocks + v * BLOCK_STRIDE + i);
      transform_vectors(vectors, block_count);
      UNROLL for (int v = 0; v < block_count; v++) AT(f32v, blocks + v * BLOCK_STRIDE + i) =
          vectors[v];
    }
#pragma GCC unroll 1
    for (long block = 0; block < block_count; block++) {
      long start = block * MIN_SEGMENT_LENGTH + first;
      const float* values = blocks + block * BLOCK_STRIDE + first;
      u32v counters = first_counters + (uint32_t)start * COUNTER_STEP;
      prefetch_range(values, 4 * RUN_LENGTH, 4 * RUN_LENGTH);
      if (next)
        prefetch_range(next, 4 * (first * block_count + block * RUN_LENGTH), 4 * RUN_LENGTH);
      UNROLL for (int i = 0; i < RUN_LENGTH; i += 4 * LANES) {
        i32v rounded[4];
        UNROLL for (int v = 0; v < 4; v++, counters += LANES * COUNTER_STEP) {
          const float* source = values + i + v * LANES;
          f32v dither = __builtin_convertvector(hash_counters(counters, key), f32v);
          peaks = get_maximum(peaks, load_magnitudes(source));
          rounded[v] =
              round_vector(add_exact_product(dither, amplitude, AT(f32v, source) * factor));
        }
        i32v halves[2] = {pack_halves(rounded[0], rounded[1]), pack_halves(rounded[2], rounded[3])};
        /* Four squares below 2^30 fit in a word. */
        u32v squares =
            (u32v)accumulate_pairs(multiply_pairs(halves[0], halves[0]), halves[1], halves[1]);
        low += squares, high += squares >> 16;
        f32v* destination = (f32v*)(output + (start + i) * item_size);
        if (item_size == 1) {
          stream_vector(destination, (f32v)narrow_to_bytes(halves[0], halves[1]));
        } else {
          stream_vector(destination, (f32v)narrow_vectors(rounded[0], rounded[1]));
          stream_vector(destination + 1, (f32v)narrow_vectors(rounded[2], rounded[3]));
        }
      }
    }
  }
  uint64_t square_sum = 0;
  int32_t peak = 0;
  low -= high << 16;
  for (int lane = 0; lane < LANES; lane++)
    square_sum += low[lane] + ((uint64_t)high[lane] << 16), peak = MAX(peak, peaks[lane]);
  job->energies[index] = square_sum;
  job->peaks[index] = isfinite(get_float(peak)) ? get_float(peak) * factor : NAN;
}

static int quantize_segments(const Quantization* job) {
  long band_length = 0;
  for (const GradientPart* part = job->parts; part < job->parts + job->part_count; part++)
    if (!part->values)
      band_length = MAX(band_length, get_max_band_rows(&part->factored) *
                                         get_factored_row_length(&part->factored));
  float* blocks = aligned_alloc(64, 4 * (MAX_BLOCK_COUNT * BLOCK_STRIDE + band_length));
  if (!blocks) return OUT_OF_MEMORY;
  if (!job->signs) __builtin_unreachable();
  GradientWindow window = {job->parts, blocks + MAX_BLOCK_COUNT * BLOCK_STRIDE};
  if (job->segment_count) {
    const Segment* last = &job->segments[job->segment_count - 1];
    window.limit = last->weight_offset + last->weight_count;
  }
  for (long index = 0; index < job->segment_count; index++) {
    const Segment* segment = &job->segments[index];
    for (long first = 0; first < segment->length; first += MIN_SEGMENT_LENGTH) {
      float* block = blocks + first / MIN_SEGMENT_LENGTH * BLOCK_STRIDE;
      long count = MIN(MAX(segment->weight_count - first, 0), MIN_SEGMENT_LENGTH);
      const float* values =
          read_gradient_block(&window, segment->weight_offset + first, count, block);
      transform_block(values, job->signs + first / 32, block);
    }
    /* Loading the next segment overlaps memory traffic with arithmetic. */
    long stop = segment->weight_offset + segment->weight_count;
    const float* next = window.stop - stop >= MAX_SEGMENT_LENGTH && stop >= window.start
                            ? window.values + (stop - window.start)
                            : NULL;
#define ROUND_CASE(count) \
  if (segment->length == count * MIN_SEGMENT_LENGTH) round_blocks(count, job, index, blocks, next)
    ROUND_CASE(1);
    ROUND_CASE(2);
    ROUND_CASE(4);
    ROUND_CASE(8);
    ROUND_CASE(16);
  }
  free(blocks);
  return window.status;
}
