/* The matrix product, in float32 and in float64. */

#define DEPTH_PADDING -0.0f /* fma(-0, +0, sum) is sum, also for a sum of -0. */

template <class T> struct alignas(16) Quad {
  T values[4];
};

DEVICE float add_term(float a, float b, float sum) { return fmaf(a, b, sum); }    /* matrix.h */
DEVICE double add_term(double a, double b, double sum) { return sum + a * b; } /* branches.h */

/* Moves LINES x DEPTH values of an operand through registers to shared memory. */
template <class Source, class T, int LINES, int DEPTH, int THREADS, bool IS_DEPTH_CONTIGUOUS>
struct TileLoader {
  enum { QUAD_COUNT = LINES * DEPTH / 4, STEP_COUNT = (QUAD_COUNT + THREADS - 1) / THREADS };
  enum { ROW_QUADS = (IS_DEPTH_CONTIGUOUS ? DEPTH : LINES) / 4 };
  Quad<Source> quads[STEP_COUNT];
  const Source *sources[STEP_COUNT];
  int line_counts[STEP_COUNT], step_stride;
  bool is_vectorized;

  /* Lines beyond line_count read the first line instead; their outputs are not stored. */
  DEVICE TileLoader(const Source *data, int stride, int first_line, int line_count) {
    is_vectorized = (uint64)data % 16 == 0 && stride % 4 == 0 &&
                    (IS_DEPTH_CONTIGUOUS || line_count % 4 == 0);
    step_stride = IS_DEPTH_CONTIGUOUS ? DEPTH : DEPTH * stride;
    UNROLL for (int step = 0; step < STEP_COUNT; step++) {
      int line = first_line + get_line(step), k = get_depth(step);
      line_counts[step] = line_count - line;
      if (line >= line_count) line = 0;
      sources[step] =
          data + (IS_DEPTH_CONTIGUOUS ? (int64)line * stride + k : (int64)k * stride + line);
    }
  }
  DEVICE unsigned get_index(int step) {
    unsigned index = threadIdx.x + step * THREADS;
    return QUAD_COUNT % THREADS ? index % QUAD_COUNT : index;
  }
  DEVICE int get_line(int step) {
    return IS_DEPTH_CONTIGUOUS ? get_index(step) / ROW_QUADS : get_index(step) % ROW_QUADS * 4;
  }
  DEVICE int get_depth(int step) {
    return IS_DEPTH_CONTIGUOUS ? get_index(step) % ROW_QUADS * 4 : get_index(step) / ROW_QUADS;
  }
  DEVICE void load_tile(int remaining_depth, Source padding) {
    if (is_vectorized && remaining_depth >= DEPTH) {
      UNROLL for (int step = 0; step < STEP_COUNT; step++)
        quads[step] = *(const Quad<Source> *)sources[step];
    } else {
      UNROLL for (int step = 0; step < STEP_COUNT; step++)
        UNROLL for (int i = 0; i < 4; i++) {
          bool is_inside = IS_DEPTH_CONTIGUOUS
                               ? get_depth(step) + i < remaining_depth
                               : get_depth(step) < remaining_depth && i < line_counts[step];
          quads[step].values[i] = is_inside ? sources[step][i] : padding;
        }
    }
    UNROLL for (int step = 0; step < STEP_COUNT; step++) sources[step] += step_stride;
  }
  DEVICE void store_tile(T (*tile)[LINES + 4]) {
    UNROLL for (int step = 0; step < STEP_COUNT; step++) {
      if (QUAD_COUNT % THREADS && threadIdx.x + step * THREADS >= QUAD_COUNT) break;
      int line = get_line(step), k = get_depth(step);
      const Source *values = quads[step].values;
      if (IS_DEPTH_CONTIGUOUS) {
        UNROLL for (int i = 0; i < 4; i++) tile[k + i][line] = values[i];
      } else {
        *(Quad<T> *)&tile[k][line] = {{values[0], values[1], values[2], values[3]}};
      }
    }
  }
};

/* output = (multiplier * a @ b + addend) * (mask > 0), with ReLU if is_rectified. One thread sums
   each output in order of increasing depth, so the tile sizes do not affect the bits. */
template <class T, int ROWS, int COLUMNS, int DEPTH, int THREAD_ROWS, int THREAD_COLUMNS,
          bool IS_A_TRANSPOSED, bool IS_B_TRANSPOSED>
__global__ void __launch_bounds__(ROWS / THREAD_ROWS * COLUMNS / THREAD_COLUMNS)
    multiply_matrices(const T *a, int a_stride, const float *b, int b_stride, T *output,
                      int row_count, int column_count, int depth, double multiplier,
                      const T *addend, const T *mask, bool is_rectified) {
  enum { ROW_THREADS = ROWS / THREAD_ROWS, COLUMN_THREADS = COLUMNS / THREAD_COLUMNS };
  enum { THREADS = ROW_THREADS * COLUMN_THREADS };
  enum { ROW_RUN = THREAD_ROWS % 4 ? THREAD_ROWS : 4 };
  enum { COLUMN_RUN = THREAD_COLUMNS % 4 ? THREAD_COLUMNS : 4 };
  __shared__ __align__(16) T a_tiles[2][DEPTH][ROWS + 4];
  __shared__ __align__(16) T b_tiles[2][DEPTH][COLUMNS + 4];
  int first_row = blockIdx.x * ROWS, first_column = blockIdx.y * COLUMNS;
  /* A warp covers 4 x 8 threads, which minimizes its reads of shared memory. */
  int row_thread = threadIdx.x / 8 % ROW_THREADS;
  int column_thread = threadIdx.x % 8 + threadIdx.x / (8 * ROW_THREADS) * 8;
  auto get_row = [&](int i) {
    return (i / ROW_RUN * ROW_THREADS + row_thread) * ROW_RUN + i % ROW_RUN;
  };
  auto get_column = [&](int j) {
    return (j / COLUMN_RUN * COLUMN_THREADS + column_thread) * COLUMN_RUN + j % COLUMN_RUN;
  };
  TileLoader<T, T, ROWS, DEPTH, THREADS, !IS_A_TRANSPOSED> a_loader(a, a_stride, first_row,
                                                                    row_count);
  TileLoader<float, T, COLUMNS, DEPTH, THREADS, IS_B_TRANSPOSED> b_loader(b, b_stride, first_column,
                                                                          column_count);
  T sums[THREAD_ROWS][THREAD_COLUMNS] = {};
  a_loader.load_tile(depth, DEPTH_PADDING), b_loader.load_tile(depth, 0);
  for (int buffer = 0; depth > 0; depth -= DEPTH, buffer ^= 1) {
    a_loader.store_tile(a_tiles[buffer]), b_loader.store_tile(b_tiles[buffer]);
    __syncthreads();
    if (depth > DEPTH)
      a_loader.load_tile(depth - DEPTH, DEPTH_PADDING), b_loader.load_tile(depth - DEPTH, 0);
    UNROLL for (int k = 0; k < DEPTH; k++) {
      T left[THREAD_ROWS], right[THREAD_COLUMNS];
      UNROLL for (int i = 0; i < THREAD_ROWS; i++) left[i] = a_tiles[buffer][k][get_row(i)];
      UNROLL for (int j = 0; j < THREAD_COLUMNS; j++) right[j] = b_tiles[buffer][k][get_column(j)];
      UNROLL for (int i = 0; i < THREAD_ROWS; i++)
        UNROLL for (int j = 0; j < THREAD_COLUMNS; j++)
          sums[i][j] = add_term(left[i], right[j], sums[i][j]);
    }
  }
  bool is_vectorized = COLUMN_RUN == 4 && column_count % 4 == 0 && (uint64)output % 16 == 0;
  UNROLL for (int i = 0; i < THREAD_ROWS; i++)
    UNROLL for (int j = 0; j < THREAD_COLUMNS; j += COLUMN_RUN) {
      int row = first_row + get_row(i), column = first_column + get_column(j);
      if (row >= row_count || column >= column_count) continue;
      int64 index = (int64)row * column_count + column;
      Quad<T> quad;
      UNROLL for (int n = 0; n < COLUMN_RUN; n++) {
        if (column + n >= column_count) continue;
        T value = sums[i][j + n] * (T)multiplier;
        if (addend) value += __ldg(addend + index + n);
        /* A product, not a selection: a masked negative value becomes -0, as in compute_layer. */
        if (mask) value *= __ldg(mask + index + n) > 0 ? 1.0f : 0.0f;
        if (is_rectified && value <= 0) value = 0;
        quad.values[n] = value;
        if (!is_vectorized) output[index + n] = value;
      }
      if (is_vectorized) *(Quad<T> *)(output + index) = quad;
    }
}
