/* The optimizer step of one segment, and the 4-bit weight update with error feedback. */
#pragma once
#include "fingerprint.h"
#include "packing.h"
#include "rotation.h"

enum { UPDATE_LEVELS = 7 };

/* Zero each embedding row whose RMS is below threshold. A row that crosses a segment boundary is
   treated as two rows. */
static void remove_noise_rows(const Segment *segment, float threshold, float *gradient) {
  for (long row = -segment->first_column; row < segment->weight_count; row += segment->row_length) {
    long start = MAX(row, 0), stop = MIN(row + segment->row_length, segment->weight_count);
    float energy = 0;
    for (long i = start; i < stop; i++) energy += gradient[i] * gradient[i];
    if (energy < threshold * threshold * (stop - start))
      memset(gradient + start, 0, (stop - start) * sizeof(float));
  }
}

/* Add one block of an update to the first count weights. */
INLINE void update_block(const uint8_t *block, long count, const float *restrict weights,
                         float *restrict new_weights) {
  uint32_t levels[BLOCK_LENGTH] ALIGNED;
  float scale;
  memcpy(&scale, block, sizeof scale);
  unpack_block(block + sizeof scale, 4, levels);
  prefetch_ahead(weights, BLOCK_LENGTH * sizeof(float));
  long i = 0;
  for (; i + LANES <= count; i += LANES) {
    f32v changes = __builtin_convertvector(AT(i32v, levels + i) - UPDATE_LEVELS, f32v) * scale;
    stream_vector(new_weights + i, AT(f32v, weights + i) + changes);
  }
  for (; i < count; i++)
    new_weights[i] = weights[i] + (float)((int32_t)levels[i] - UPDATE_LEVELS) * scale;
}

static void update_segment(const Segment *segment, const uint8_t *blocks, const float *weights,
                           float *new_weights) {
  for (long i = 0; i < segment->weight_count; i += BLOCK_LENGTH, blocks += UPDATE_BLOCK_SIZE)
    update_block(blocks, MIN(BLOCK_LENGTH, segment->weight_count - i),
                 weights + segment->weight_offset + i, new_weights + segment->weight_offset + i);
}

/* Round to bfloat16, in the high half of a word. */
INLINE uint32_t round_to_half(float value) { return (get_bits(value) + 0x8000) & 0xffff0000; }

/* Write one block of the update and of the new moments. The first 256 words of a block hold the
   error feedback (low half) and Adam's first moment (high half), the next 256 its second moment. */
INLINE void optimize_block(Optimizer optimizer, const float *restrict gradient,
                           const uint32_t *restrict moments, uint32_t *restrict new_moments,
                           const float *restrict weights, long weight_count,
                           uint8_t *restrict block) {
  float changes[BLOCK_LENGTH] ALIGNED;
  uint32_t words[2 * BLOCK_LENGTH] ALIGNED;
  if (optimizer.moment_count == 1)
    for (int i = 0; i < BLOCK_LENGTH; i++)
      changes[i] = get_float(moments[i] << 16) - optimizer.learning_rate * gradient[i],
      words[i] = 0;
  else
    for (int i = 0; i < BLOCK_LENGTH; i++) {
      float first = optimizer.first_decay * get_float(moments[i] & 0xffff0000) +
                    (1 - optimizer.first_decay) * gradient[i];
      float second = optimizer.second_decay * get_float(moments[BLOCK_LENGTH + i]) +
                     (1 - optimizer.second_decay) * (gradient[i] * gradient[i]);
      words[i] = round_to_half(first), words[BLOCK_LENGTH + i] = get_bits(second);
      changes[i] = get_float(moments[i] << 16) -
                   optimizer.learning_rate * first / (sqrtf(second) + optimizer.epsilon);
    }
  if (optimizer.decay_fraction != 0)
    for (long i = 0; i < weight_count; i++) changes[i] -= optimizer.decay_fraction * weights[i];

  uint32_t peak = 0, levels[BLOCK_LENGTH] ALIGNED;
  for (int i = 0; i < BLOCK_LENGTH; i++) peak = MAX(peak, get_bits(changes[i]) & 0x7fffffff);
  /* The floor keeps the reciprocal finite. */
  float scale = get_float(MAX(peak, get_bits(0x1p-100f))) / UPDATE_LEVELS, factor = 1 / scale;
  for (int i = 0; i < BLOCK_LENGTH; i++) {
    int32_t level = round_to_integer(changes[i] * factor);
    words[i] |= round_to_half(changes[i] - (float)level * scale) >> 16;
    levels[i] = level + UPDATE_LEVELS;
  }
  stream_bytes(new_moments, words, optimizer.moment_count * BLOCK_LENGTH * sizeof *words);
  memcpy(block, &scale, sizeof scale);
  pack_block(levels, 4, block + sizeof scale);
}

/* scratch holds the segment's total on entry and is overwritten. Return the total's energy. */
static double optimize_segment(const Segment *segment, const uint32_t *signs, float scale,
                               const Optimizer *optimizer, void *scratch) {
  long count = segment->weight_count;
  double energy = measure_energy(scratch, segment->length);
  double rms = scale * sqrt(energy / count);
  if (rms > optimizer->max_gradient_rms) scale *= optimizer->max_gradient_rms / rms;
  float *gradient = scratch;
  unrotate_segment(&(Segment){.length = segment->length}, scratch, signs, scale, gradient);
  memset(gradient + count, 0, (segment->length - count) * sizeof(float));
  if (segment->row_length) remove_noise_rows(segment, optimizer->noise_threshold * scale, gradient);
  for (long i = 0; i < segment->length; i += BLOCK_LENGTH) {
    long moment_offset = (segment->offset + i) * optimizer->moment_count;
    uint8_t *block = optimizer->update + (segment->offset + i) / BLOCK_LENGTH * UPDATE_BLOCK_SIZE;
    prefetch_ahead(optimizer->moments + moment_offset,
                   optimizer->moment_count * BLOCK_LENGTH * sizeof(float));
    optimize_block(*optimizer, gradient + i, optimizer->moments + moment_offset,
                   optimizer->new_moments + moment_offset,
                   optimizer->weights + segment->weight_offset + MIN(i, count),
                   MIN(BLOCK_LENGTH, count - i), block);
    if (i < count)
      update_block(block, MIN(BLOCK_LENGTH, count - i),
                   optimizer->weights + segment->weight_offset + i,
                   optimizer->new_weights + segment->weight_offset + i);
  }
  return energy;
}
