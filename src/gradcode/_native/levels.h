/* Finds the last change of level in a forecaster's context (journal/design/level-changes.md).
   The code is scalar and compiled once, so its result is the same for every instruction set. */
#pragma once
#include <math.h>

enum { MAX_SPLIT_COUNT = 3 };

typedef struct {
  long period;
  long sufficient_length; /* A level that has lasted this long needs no min_step_count. */
  double min_step_count, min_ratio, min_f_statistic;
} LevelTest;

/* The sums of one phase of the period over a segment, and over its part after a split. */
typedef struct {
  double count, sum, mean, later_count, later_sum;
} PhaseSums;

typedef struct {
  const double* roots; /* Square roots of the targets, which stabilize the variance. NaN: absent. */
  long length, period;
  PhaseSums* phases;
} LevelSegment;

typedef struct {
  long index;  /* Of the first value after the split; 0 if no split explains anything. */
  double gain; /* The sum of squares that a factor on the later values explains. */
} LevelSplit;

static void sum_phases(LevelSegment segment, long split_index) {
  for (long phase = 0; phase < segment.period; phase++) {
    PhaseSums sums = {0};
    for (long index = phase; index < segment.length; index += segment.period) {
      if (isnan(segment.roots[index])) continue;
      sums.count += 1, sums.sum += segment.roots[index];
      if (index >= split_index) sums.later_count += 1, sums.later_sum += segment.roots[index];
    }
    sums.mean = sums.count ? sums.sum / sums.count : 0;
    segment.phases[phase] = sums;
  }
}

/* Return the split with the largest score statistic; of equal ones, the latest. */
static LevelSplit find_best_split(LevelSegment segment) {
  sum_phases(segment, segment.length);
  LevelSplit best = {0, 0};
  double score = 0, information = 0;
  long phase = segment.length % segment.period;
  for (long index = segment.length - 1; index > 0; index--) {
    phase = (phase ? phase : segment.period) - 1;
    PhaseSums* sums = &segment.phases[phase];
    if (isnan(segment.roots[index])) continue;
    score += (segment.roots[index] - sums->mean) * sums->mean;
    information += sums->mean * sums->mean * (1 - (2 * sums->later_count + 1) / sums->count);
    sums->later_count += 1;
    if (information > 0 && score * score > 1.000001 * best.gain * information)
      best = (LevelSplit){index, score * score / information};
  }
  return best;
}

/* Return the effective number of later values that differ from their phase's mean in one direction.
   One spike counts once, and a weekday without shipments does not count. */
static double count_informative_steps(LevelSegment segment, long split_index) {
  double sum = 0, squares = 0;
  for (long index = split_index; index < segment.length; index++) {
    double value = segment.roots[index] - segment.phases[index % segment.period].mean;
    if (!isnan(value)) sum += value, squares += value * value;
  }
  return sum * sum / squares;
}

static int is_level_change(LevelSegment segment, LevelSplit split, LevelTest test) {
  sum_phases(segment, split.index);
  double earlier = 0, later = 0, residual_squares = -split.gain, degrees_of_freedom = -1;
  for (long index = 0; index < segment.length; index++)
    if (!isnan(segment.roots[index]))
      residual_squares += segment.roots[index] * segment.roots[index];
  for (long phase = 0; phase < segment.period; phase++) {
    PhaseSums sums = segment.phases[phase];
    if (sums.mean == 0) continue;
    double later_fraction = sums.later_count / sums.count;
    earlier += sums.mean * (sums.sum - sums.later_sum) * later_fraction;
    later += sums.mean * sums.later_sum * (1 - later_fraction);
    residual_squares -= sums.sum * sums.mean;
    degrees_of_freedom += sums.count - 1;
  }
  int is_significant = degrees_of_freedom == 0 ||
                       split.gain * degrees_of_freedom > test.min_f_statistic * residual_squares;
  earlier *= earlier, later *= later;
  return (later > test.min_ratio * earlier || earlier > test.min_ratio * later) &&
         is_significant &&
         (segment.length - split.index >= test.sufficient_length ||
          count_informative_steps(segment, split.index) >= test.min_step_count);
}

/* Return the index at which the last level of values starts; 0 if a value is negative.
   roots has room for length values, and phases for test.period. */
static long find_level_start(const float* values, long length, LevelTest test, double* roots,
                             PhaseSums* phases) {
  for (long index = 0; index < length; index++) {
    if (values[index] < 0) return 0;
    roots[index] = sqrtf(values[index]);
  }
  long level_start = 0, offset = 0;
  /* The search continues after a rejected split, which may be one edge of a temporary change. */
  for (int round = 0; round < MAX_SPLIT_COUNT; round++) {
    /* Under two periods after a change, some phases have no value to be compared with. */
    int has_period = level_start == 0 || length - level_start >= 2 * test.period;
    LevelSegment segment = {roots + offset, length - offset, has_period ? test.period : 1, phases};
    LevelSplit split = find_best_split(segment);
    if (!split.index) break;
    offset += split.index;
    if (is_level_change(segment, split, test)) level_start = offset;
  }
  return level_start;
}
