/* The optimizer step of one segment.

   The moments of a block are BLOCK_LENGTH words of error feedback (low half) and Adam's first
   moment (high half), then as many of Adam's second moment or SGD's momentum, whose GATE_MASK bits
   are the state of the noise gate. Before job revision 4 there is no gate, and SGD has no second
   words. */
#pragma once
#include "fingerprint.h"
#include "rotation.h"
#include "update.h"

/* The states above GATE_CLOSED count down the steps for which a gate stays open. */
enum { GATE_UNUSED = 0, GATE_CLOSED = 1, GATE_MASK = 15 };

/* In standard deviations of the quantization noise (journal/design/noise-gate.md). Noise exceeds the
   first with a probability of 6e-14. */
#define FIRST_OPEN_THRESHOLD 7.5f
#define REOPEN_THRESHOLD 5.0f
#define STAY_OPEN_THRESHOLD 3.0f

/* Zero each embedding row whose RMS is below threshold. If deviation is nonzero, flag in is_signal
   each row whose norm noise cannot reach. A row that crosses a segment boundary counts as two. */
static void classify_rows(const Segment *segment, float threshold, float deviation, float *gradient,
                          uint8_t *is_signal) {
  for (long row = -segment->first_column; row < segment->weight_count; row += segment->row_length) {
    long start = MAX(row, 0), count = MIN(row + segment->row_length, segment->weight_count) - start;
    float square_sum = 0;
    for (long i = start; i < start + count; i++) square_sum += gradient[i] * gradient[i];
    if (square_sum < threshold * threshold * count)
      memset(gradient + start, 0, count * sizeof(float));
    else if (deviation && sqrtf(square_sum) > (sqrtf(count) + FIRST_OPEN_THRESHOLD - 1) * deviation)
      memset(is_signal + start, 1, count);
  }
}

/* Write each value's next gate state. deviation is that of the noise in gradient. */
INLINE void advance_gates(const float *restrict gradient, const uint8_t *restrict is_signal,
                          float deviation, const uint32_t *restrict second_words,
                          uint32_t *restrict gates) {
  float first = FIRST_OPEN_THRESHOLD * deviation, closed = REOPEN_THRESHOLD * deviation,
        open = STAY_OPEN_THRESHOLD * deviation;
  for (int i = 0; i < BLOCK_LENGTH; i++) {
    int32_t gate = second_words[i] & GATE_MASK;
    float threshold = gate > GATE_CLOSED ? open : gate == GATE_CLOSED ? closed : first;
    int32_t is_significant = (fabsf(gradient[i]) > threshold) | is_signal[i];
    gates[i] = is_significant ? GATE_MASK : gate - (gate > GATE_CLOSED);
  }
}

INLINE uint32_t pack_second_word(float moment, uint32_t gate) {
  return ((get_bits(moment) + (GATE_MASK + 1) / 2) & ~GATE_MASK) | gate;
}

/* Write the new moments, without error feedback, to words. gradient is in units of factors. */
INLINE void compute_changes(SegmentStep step, float deviation, const float *restrict gradient,
                            const float *restrict factors, const uint32_t *restrict gates,
                            const float *restrict weights, const uint32_t *restrict moments,
                            uint32_t *restrict words, float *restrict changes) {
  if (!step.is_adam) {
    for (int i = 0; i < BLOCK_LENGTH; i++) {
      float value = gradient[i] * (factors[i] * step.gradient_factor);
      value = get_float(get_bits(value) & -(gates[i] != GATE_UNUSED));
      value += step.coupled_decay * weights[i];
      float momentum = get_float(moments[BLOCK_LENGTH + i] & ~GATE_MASK);
      momentum = flush_to_zero(step.first_decay * momentum + value);
      words[i] = 0, words[BLOCK_LENGTH + i] = pack_second_word(momentum, gates[i]);
      float direction = step.is_nesterov ? value + step.first_decay * momentum : momentum;
      changes[i] = get_float(moments[i] << 16) - step.learning_rate * direction;
    }
    return;
  }
  for (int i = 0; i < BLOCK_LENGTH; i++) {
    float factor = factors[i] * step.gradient_factor, noise = deviation * factor;
    float second = get_float(moments[BLOCK_LENGTH + i] & ~GATE_MASK);
    /* Noise is harmless beside a large second moment, and the sum of small values counts. */
    uint32_t is_passed = (gates[i] > GATE_CLOSED) | ((gates[i] == GATE_CLOSED) &
                                                     (second > step.open_moment * noise * noise));
    float value = get_float(get_bits(gradient[i] * factor) & -is_passed);
    value += step.coupled_decay * weights[i];
    float first = flush_to_zero(step.first_decay * get_float(moments[i] & 0xffff0000) +
                                (1 - step.first_decay) * value);
    second = flush_to_zero(step.second_decay * second + (1 - step.second_decay) * (value * value));
    words[i] = round_to_half(first), words[BLOCK_LENGTH + i] = pack_second_word(second, gates[i]);
    changes[i] =
        get_float(moments[i] << 16) - step.learning_rate * first / (sqrtf(second) + step.epsilon);
  }
}

/* The same before job revision 4. */
INLINE void compute_ungated_changes(SegmentStep step, const float *restrict gradient,
                                    const uint32_t *restrict moments, uint32_t *restrict words,
                                    float *restrict changes) {
  if (!step.is_adam)
    for (int i = 0; i < BLOCK_LENGTH; i++)
      changes[i] = get_float(moments[i] << 16) - step.learning_rate * gradient[i], words[i] = 0;
  else
    for (int i = 0; i < BLOCK_LENGTH; i++) {
      float first = step.first_decay * get_float(moments[i] & 0xffff0000) +
                    (1 - step.first_decay) * gradient[i];
      float second = step.second_decay * get_float(moments[BLOCK_LENGTH + i]) +
                     (1 - step.second_decay) * (gradient[i] * gradient[i]);
      words[i] = round_to_half(first), words[BLOCK_LENGTH + i] = get_bits(second);
      changes[i] =
          get_float(moments[i] << 16) - step.learning_rate * first / (sqrtf(second) + step.epsilon);
    }
}

/* Replace the results of compute_changes for the values of a block from start to stop by those of
   step. A skipped value keeps its weight and its moments, like a parameter whose grad is None. */
static void override_changes(SegmentStep step, long start, long stop, float deviation,
                             const float *gradient, const float *factors, const uint32_t *gates,
                             const float *weights, const uint32_t *moments, uint32_t *words,
                             float *changes) {
  float own_changes[BLOCK_LENGTH] ALIGNED;
  uint32_t own_words[2 * BLOCK_LENGTH] ALIGNED;
  compute_changes(step, deviation, gradient, factors, gates, weights, moments, own_words,
                  own_changes);
  const uint32_t *new_words = step.is_skipped ? moments : own_words;
  for (long i = start; i < stop; i++) {
    changes[i] = step.is_skipped ? 0 : own_changes[i] - step.decay_fraction * weights[i];
    words[i] = new_words[i], words[BLOCK_LENGTH + i] = new_words[BLOCK_LENGTH + i];
  }
}

/* Return values if count is a whole block, or else a copy in buffer that ends in zeros. */
INLINE const float *pad_block(const float *values, long count, float *buffer) {
  if (count == BLOCK_LENGTH) return values;
  clear_block(buffer);
  return memcpy(buffer, values, count * sizeof(float));
}

/* scratch holds the segment's total on entry and is overwritten. Return its sum of squares. */
static double optimize_segment(const Segment *segment, const uint32_t *signs, float scale,
                               SegmentStep step, UpdateFormat format, const Optimizer *optimizer,
                               void *scratch) {
  static const float ones[BLOCK_LENGTH] = {[0 ... BLOCK_LENGTH - 1] = 1};
  long count = segment->weight_count, moment_count = optimizer->moment_count;
  double square_sum = measure_energy(scratch, segment->length);
  double rms = scale * sqrt(square_sum / count);
  if (rms > step.max_gradient_rms) scale *= step.max_gradient_rms / rms;
  float *gradient = scratch, deviation = step.noise_deviation * scale;
  unrotate_segment(&(Segment){.length = segment->length}, scratch, signs, scale, gradient);
  memset(gradient + count, 0, (segment->length - count) * sizeof(float));
  uint8_t *is_signal = memset(gradient + MAX_SEGMENT_LENGTH, 0, segment->length);
  if (segment->row_length)
    classify_rows(segment, step.row_threshold * scale, deviation, gradient, is_signal);
  long first_tensor = 0; /* The earlier tensor_steps end before the current block. */
  for (long i = 0; i < segment->length; i += BLOCK_LENGTH) {
    float changes[BLOCK_LENGTH] ALIGNED, buffers[2][BLOCK_LENGTH] ALIGNED;
    uint32_t words[2 * BLOCK_LENGTH] ALIGNED, gates[BLOCK_LENGTH] ALIGNED;
    long moment_offset = (segment->offset + i - optimizer->first_value) * moment_count;
    long offset = segment->weight_offset + MIN(i, count);
    long line_offset = offset - optimizer->first_weight;
    long weight_count = MAX(MIN(BLOCK_LENGTH, count - i), 0);
    const uint32_t *moments = optimizer->moments + moment_offset;
    const float *weights = pad_block(optimizer->weights + line_offset, weight_count, buffers[0]);
    /* Each phase requests a third of a later block, since one burst would wait for the memory. */
    prefetch_ahead(moments + (moment_count - 1) * BLOCK_LENGTH, BLOCK_LENGTH * sizeof(float));
    const float *factors = ones;
    if (optimizer->has_gate) {
      if (optimizer->factors)
        factors = pad_block(optimizer->factors + line_offset, weight_count, buffers[1]);
      advance_gates(gradient + i, is_signal + i, deviation, moments + BLOCK_LENGTH, gates);
      if (optimizer->signal)
        for (long j = 0; j < weight_count; j++)
          optimizer->signal[line_offset + j] =
              get_float(get_bits(gradient[i + j] * factors[j]) & -(gates[j] > GATE_CLOSED));
      if (!optimizer->new_weights && !optimizer->new_moments) continue;
      prefetch_ahead(moments, BLOCK_LENGTH * sizeof(float));
      compute_changes(step, deviation, gradient + i, factors, gates, weights, moments, words,
                      changes);
    } else {
      prefetch_ahead(moments, BLOCK_LENGTH * sizeof(float));
      compute_ungated_changes(step, gradient + i, moments, words, changes);
    }
    if (step.decay_fraction != 0)
      for (long j = 0; j < weight_count; j++) changes[j] -= step.decay_fraction * weights[j];
    for (long j = first_tensor; optimizer->has_gate && j < optimizer->tensor_step_count; j++) {
      const TensorStep *tensor = &optimizer->tensor_steps[j];
      if (tensor->start >= offset + weight_count) break;
      if (tensor->stop <= offset)
        first_tensor = j + 1;
      else
        override_changes(tensor->step, MAX(tensor->start, offset) - offset,
                         MIN(tensor->stop - offset, weight_count), deviation, gradient + i, factors,
                         gates, weights, moments, words, changes);
    }
    long moment_size = moment_count * BLOCK_LENGTH * sizeof *words;
    if (optimizer->update) {
      uint8_t *block = optimizer->update + format.offset + get_update_size(i, format.bits);
      encode_update_block(changes, format.bits, words, block);
      if (optimizer->new_moments)
        stream_bytes(optimizer->new_moments + moment_offset, words, moment_size);
      update_block(block, format, weight_count, weights, optimizer->new_weights + line_offset);
      continue;
    }
    prefetch_ahead(weights, BLOCK_LENGTH * sizeof(float));
    uint8_t block[sizeof(float) + BLOCK_LENGTH * PRECISE_UPDATE_BITS / 8];
    encode_update_block(changes, format.bits, words, block);
    memcpy(optimizer->new_moments + moment_offset, words, moment_size);
    if (!optimizer->new_weights) continue;
    decode_update_block(block, format, changes);
    for (long j = 0; j < weight_count; j++)
      optimizer->new_weights[line_offset + j] = weights[j] - changes[j];
  }
  return square_sum;
}
