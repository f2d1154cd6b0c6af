/* Finds and resolves the ties of ReLU, like BranchResolver in tasks/forecaster/branches.py. */

enum { SQUARE_SUM_COUNT = 64, CANCELLATION_RATIO = 4 };

struct Tie {
  int64 sample, unit, float64_row;
};

DEVICE float sum_squares(const float *row, int length) {
  enum { LOAD_COUNT = 32 };
  float sum = 0, values[LOAD_COUNT];
  for (int first = threadIdx.x; first < length; first += LOAD_COUNT * SQUARE_SUM_COUNT) {
    UNROLL for (int i = 0; i < LOAD_COUNT; i++)
      values[i] = first + i * SQUARE_SUM_COUNT < length ? row[first + i * SQUARE_SUM_COUNT] : 0;
    UNROLL for (int i = 0; i < LOAD_COUNT; i++) sum += values[i] * values[i];
  }
  return sum_block<SQUARE_SUM_COUNT>(sum);
}

/* One block of SQUARE_SUM_COUNT threads per row. */
__global__ void sum_row_squares(const float *a, int column_count, double *sums) {
  float sum = sum_squares(a + (int64)blockIdx.x * column_count, column_count);
  if (threadIdx.x == 0) sums[blockIdx.x] = sum;
}

/* One block of SQUARE_SUM_COUNT threads per row of a, which is a multiple of state @ matrix.
   matrix_row_energy is the mean sum of squares of a row of that multiple of matrix.
   min_energies is null, or a lower limit for each of state_energies. */
__global__ void rectify_rows(float *__restrict__ a, int column_count, const double *state_energies,
                             const double *min_energies, double matrix_row_energy, double tolerance,
                             double *tie_counts, bool *__restrict__ is_tie) {
  a += (int64)blockIdx.x * column_count, is_tie += (int64)blockIdx.x * column_count;
  float energy = sum_squares(a, column_count);
  double state_energy = state_energies[blockIdx.x];
  if (min_energies && state_energy < min_energies[blockIdx.x])
    state_energy = min_energies[blockIdx.x];
  double term_energy = matrix_row_energy * state_energy;
  double limit = CANCELLATION_RATIO * (double)energy < term_energy
                     ? tolerance * sqrt(term_energy / column_count)
                     : (float)tolerance * sqrtf(energy / column_count);
  int tie_count = 0;
  for (int j = threadIdx.x; j < column_count; j += SQUARE_SUM_COUNT) {
    float value = a[j];
    tie_count += is_tie[j] = fabsf(value) < limit;
    a[j] = value <= 0 ? 0 : value; /* Unlike fmaxf, this keeps a NaN. */
  }
  tie_count = sum_block<SQUARE_SUM_COUNT>(tie_count);
  if (threadIdx.x == 0) tie_counts[blockIdx.x] = tie_count;
}

/* One block per output row. */
__global__ void gather_rows(const bool *source, const int64 *rows, int row_length, bool *output) {
  for (int j = threadIdx.x; j < row_length; j += THREAD_COUNT)
    output[(int64)blockIdx.x * row_length + j] = source[rows[blockIdx.x] * row_length + j];
}

/* One block per tie. Its jump is its hidden gradient if it is active, summed in order. */
__global__ void compute_jumps(const Tie *ties, const float *down, const float *state_gradient,
                              int width, double multiplier, double *jumps) {
  enum { RUN_LENGTH = 8 * THREAD_COUNT };
  __shared__ double terms[RUN_LENGTH];
  down += ties[blockIdx.x].unit * width, state_gradient += ties[blockIdx.x].sample * width;
  double sum = -0.0;
  for (int first = 0; first < width; first += RUN_LENGTH) {
    int count = min(width - first, (int)RUN_LENGTH);
    for (int i = threadIdx.x; i < count; i += THREAD_COUNT)
      terms[i] = down[first + i] * state_gradient[first + i];
    __syncthreads();
    if (threadIdx.x == 0) {
      _Pragma("unroll 16") for (int i = 0; i < count; i++) sum += terms[i];
    }
    __syncthreads();
  }
  if (threadIdx.x == 0) jumps[blockIdx.x] = multiplier * sum;
}

/* One thread per tie. */
__global__ void correct_ties(const Tie *ties, int tie_count, const double *jumps,
                             const double *float64_hidden, int hidden_width,
                             float *hidden_gradient) {
  int index = blockIdx.x * THREAD_COUNT + threadIdx.x;
  if (index >= tie_count) return;
  Tie tie = ties[index];
  bool is_active = float64_hidden[tie.float64_row * hidden_width + tie.unit] > 0;
  hidden_gradient[tie.sample * hidden_width + tie.unit] = is_active ? jumps[index] : 0;
}
