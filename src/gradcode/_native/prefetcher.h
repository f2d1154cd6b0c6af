/* Spreads the loads of a block of weights over the arithmetic on the block before it. */
#pragma once
#include "vector.h"

/* A cursor over the cache lines of the next block of b. */
typedef struct {
  uintptr_t run_address;
  long offset, run_size, run_stride, run_count, lines_per_interval;
} Prefetcher;

INLINE void advance_prefetcher(Prefetcher *cursor) {
  for (long line = 0; line < cursor->lines_per_interval && cursor->run_count > 0; line++) {
    __builtin_prefetch((const void *)(cursor->run_address + cursor->offset), 0, 2);
    if ((cursor->offset += 64) >= cursor->run_size)
      cursor->offset = 0, cursor->run_address += cursor->run_stride, cursor->run_count--;
  }
}

static Prefetcher create_prefetcher(Matrix b, long row, long column, long depth, long column_count,
                                    long interval_count) {
  depth = MIN(depth, b.row_count - row), column_count = MIN(column_count, b.column_count - column);
  uintptr_t address = (uintptr_t)b.data + 4 * (row * b.row_stride + column * b.column_stride);
  if (depth <= 0 || column_count <= 0 || (b.column_stride != 1 && b.row_stride != 1))
    return (Prefetcher){0};
  Prefetcher cursor = b.column_stride == 1
                          ? (Prefetcher){address, 0, 4 * column_count, 4 * b.row_stride, depth}
                          : (Prefetcher){address, 0, 4 * depth, 4 * b.column_stride, column_count};
  cursor.lines_per_interval =
      divide_up(divide_up(cursor.run_size, 64) * cursor.run_count, MAX(interval_count, 1));
  return cursor;
}
