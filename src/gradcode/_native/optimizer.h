/* The optimizer step of one segment, and the 4-bit weight update with error feedback. */
#pragma once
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
  for (long i = 0; i < count; i++)
    new_weights[i] = weights[i] + (float)((int32_t)levels[i] - UPDATE_LEVELS) * scale;
}

static void update_segment(const Segment *segment, const uint8_t *blocks, const float *weights,
                           float *new_weights) {
  for (long i = 0; i < segment->weight_count; i += BLOCK_LENGTH, blocks += UPDATE_BLOCK_SIZE)
    update_block(blocks, MIN(BLOCK_LENGTH, segment->weight_count - i),
                 weights + segment->weight_offset + i, new_weights + segment->weight_offset + i);
}

/* Write one block of the update, and the block's new error feedback and moments. */
INLINE void optimize_block(Optimizer optimizer, const float *restrict gradient,
                           const float *restrict moments, float *restrict new_moments,
                           uint8_t *restrict block) {
  float changes[BLOCK_LENGTH] ALIGNED;
  if (optimizer.moment_count == 1)
    for (int i = 0; i < BLOCK_LENGTH; i++) changes[i] = moments[i] - optimizer.learning_rate * gradient[i];
  else
    for (int i = 0; i < BLOCK_LENGTH; i++) {
      float first = optimizer.first_decay * moments[BLOCK_LENGTH + i] +
                    (1 - optimizer.first_decay) * gradient[i];
      float second = optimizer.second_decay * moments[2 * BLOCK_LENGTH + i] +
                     (1 - optimizer.second_decay) * (gradient[i] * gradient[i]);
      new_moments[BLOCK_LENGTH + i] = first, new_moments[2 * BLOCK_LENGTH + i] = second;
      changes[i] = moments[i] - optimizer.learning_rate * first / (sqrtf(second) + optimizer.epsilon);
    }

  uint32_t peak = 0, levels[BLOCK_LENGTH] ALIGNED;
  for (int i = 0; i < BLOCK_LENGTH; i++) peak = MAX(peak, get_bits(changes[i]) & 0x7fffffff);
  /* The floor keeps the reciprocal finite. */
  float scale = get_float(MAX(peak, get_bits(0x1p-100f))) / UPDATE_LEVELS, factor = 1 / scale;
  for (int i = 0; i < BLOCK_LENGTH; i++) {
    int32_t level = round_to_integer(changes[i] * factor);
    new_moments[i] = changes[i] - (float)level * scale;
    levels[i] = level + UPDATE_LEVELS;
  }
  memcpy(block, &scale, sizeof scale);
  pack_block(levels, 4, block + sizeof scale);
}

static void optimize_segment(const Segment *segment, const int32_t *total, const uint32_t *signs,
                             float scale, const Optimizer *optimizer, float *gradient) {
  long count = segment->weight_count;
  unrotate_segment(segment, total, signs, scale, gradient);
  memset(gradient + count, 0, (segment->length - count) * sizeof(float));
  if (segment->row_length) remove_noise_rows(segment, optimizer->noise_threshold * scale, gradient);
  for (long i = 0; i < segment->length; i += BLOCK_LENGTH) {
    long moment_offset = (segment->offset + i) * optimizer->moment_count;
    uint8_t *block = optimizer->update + (segment->offset + i) / BLOCK_LENGTH * UPDATE_BLOCK_SIZE;
    prefetch_ahead(optimizer->moments + moment_offset, optimizer->moment_count * BLOCK_LENGTH * sizeof(float));
    optimize_block(*optimizer, gradient + i, optimizer->moments + moment_offset,
                   optimizer->new_moments + moment_offset, block);
    if (i < count)
      update_block(block, MIN(BLOCK_LENGTH, count - i), optimizer->weights + segment->weight_offset + i,
                   optimizer->new_weights + segment->weight_offset + i);
  }
}
