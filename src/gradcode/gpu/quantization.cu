/* Rotates and rounds a gradient, and reads the integers. */

enum { MIN_SEGMENT_LENGTH = 4096, KEY_COUNT = 7, KEY_LENGTH = 2048 };

struct Segment {
  int64 offset, length, weight_offset, weight_count, row_length, first_column;
};

/* One thread per value. */
__global__ void scatter_values(const float *values, const int64 *indexes, int count,
                               float *output) {
  int index = blockIdx.x * THREAD_COUNT + threadIdx.x;
  if (index < count) output[indexes[index]] = values[index];
}

/* Run the butterfly stages over the first count of 16 values, in order of increasing stride. */
DEVICE void transform_values(float *values, int count) {
  UNROLL for (int stride = 1; stride < 16; stride *= 2)
    UNROLL for (int i = 0; i < 16; i++) {
      if (i & stride || stride >= count) continue;
      float low = values[i], high = values[i | stride];
      values[i] = low + high, values[i | stride] = low - high;
    }
}

/* Transform each block of the padded gradient in place. The grid is [segment, 16]. */
__global__ void transform_blocks(const Segment *segments, const unsigned *signs, float *gradient) {
  __shared__ float block[MIN_SEGMENT_LENGTH + MIN_SEGMENT_LENGTH / 16];
  Segment segment = segments[blockIdx.x];
  int first = blockIdx.y * MIN_SEGMENT_LENGTH;
  if (first >= segment.length) return;
  UNROLL for (int n = 0; n < 16; n++) {
    unsigned i = n * THREAD_COUNT + threadIdx.x, index = first + i;
    float value = index < segment.weight_count ? gradient[segment.offset + index] : 0;
    unsigned sign = signs[index / 512 * 16 + index % 16] << index / 16 % 32 & 0x80000000u;
    block[i + i / 16] = __uint_as_float(__float_as_uint(value) ^ sign);
  }
  UNROLL for (unsigned stride = 1; stride < MIN_SEGMENT_LENGTH; stride *= 16) {
    unsigned start = threadIdx.x / stride * 16 * stride + threadIdx.x % stride;
    float values[16];
    __syncthreads();
    UNROLL for (unsigned n = 0, i = start; n < 16; n++, i += stride) values[n] = block[i + i / 16];
    transform_values(values, 16);
    UNROLL for (unsigned n = 0, i = start; n < 16; n++, i += stride) {
      if (stride == 256) gradient[segment.offset + first + i] = values[n];
      else block[i + i / 16] = values[n];
    }
  }
}

/* The grid is [segment, 16]. statistics is [segment, 2], initially zero: the sum of squares of the
   integers, and the bits of the largest rotated magnitude. */
__global__ void round_segments(const Segment *segments, const float *factors, const float *rotated,
                               uint64 dither_seed, bool negates_dither, short *output,
                               uint64 *statistics) {
  Segment segment = segments[blockIdx.x];
  int block_count = segment.length / MIN_SEGMENT_LENGTH;
  int64 first = segment.offset + blockIdx.y * THREAD_COUNT + threadIdx.x;
  float values[16], factor = factors[blockIdx.x];
  UNROLL for (int n = 0; n < 16; n++)
    values[n] = n < block_count ? rotated[first + n * MIN_SEGMENT_LENGTH] : 0;
  transform_values(values, block_count);
  float amplitude = negates_dither ? -0x1p-32f : 0x1p-32f;
  uint64 square_sum = 0;
  unsigned peak = 0;
  UNROLL for (int n = 0; n < 16; n++) {
    if (n >= block_count) continue;
    int64 index = first + n * MIN_SEGMENT_LENGTH;
    unsigned hash = (unsigned)dither_seed + (unsigned)index * 0x9e3779b9u;
    hash = (hash ^ hash >> 16) * 0x7feb352du;
    hash = (hash ^ hash >> 15 ^ (unsigned)(dither_seed >> 32)) * 0x846ca68bu;
    int rounded = __float2int_rn(values[n] * factor + (float)(int)hash * amplitude);
    rounded = min(max(rounded, -32768), 32767);
    output[index] = rounded, square_sum += rounded * rounded;
    peak = max(peak, __float_as_uint(values[n]) & 0x7fffffffu);
  }
  square_sum = sum_block<THREAD_COUNT>(square_sum);
  peak = reduce_block<THREAD_COUNT>(peak, [](unsigned a, unsigned b) { return max(a, b); });
  if (threadIdx.x) return;
  atomicAdd(statistics + 2 * blockIdx.x, square_sum);
  atomicMax(statistics + 2 * blockIdx.x + 1, (uint64)peak);
}

/* One block per segment. With multipliers in three limbs of 21 bits, each sum is below 2^62. */
__global__ void compute_fingerprints(const Segment *segments, const short *values,
                                     const short *keys, const uint64 *multipliers,
                                     uint64 *fingerprints) {
  enum { RUN_LENGTH = KEY_LENGTH / THREAD_COUNT, LIMB_BITS = 21 };
  const int64 modulus = (1LL << 61) - 1;
  Segment segment = segments[blockIdx.x];
  int thread_keys[KEY_COUNT][RUN_LENGTH], run[RUN_LENGTH];
  int64 sums[3] = {};
  UNROLL for (int i = 0; i < KEY_COUNT * RUN_LENGTH; i++)
    thread_keys[i / RUN_LENGTH][i % RUN_LENGTH] = keys[i * THREAD_COUNT + threadIdx.x];
  for (int first = 0; first < segment.length; first += KEY_LENGTH) {
    UNROLL for (int i = 0; i < RUN_LENGTH; i++)
      run[i] = values[segment.offset + first + i * THREAD_COUNT + threadIdx.x];
    UNROLL for (int key = 0; key < KEY_COUNT; key++) {
      int product = 0;
      UNROLL for (int i = 0; i < RUN_LENGTH; i++) product += run[i] * thread_keys[key][i];
      uint64 multiplier = *multipliers++;
      UNROLL for (int limb = 0; limb < 3; limb++)
        sums[limb] += (int64)product * (int)(multiplier >> LIMB_BITS * limb & (1 << LIMB_BITS) - 1);
    }
  }
  uint64 total = 0;
  UNROLL for (int limb = 0; limb < 3; limb++) {
    uint64 residue = (sum_block<THREAD_COUNT>(sums[limb]) % modulus + modulus) % modulus;
    total += (residue << LIMB_BITS * limb & modulus) | residue >> (61 - LIMB_BITS * limb);
  }
  if (threadIdx.x == 0) fingerprints[blockIdx.x] = total % modulus;
}

/* One thread per output. */
template <class T>
__global__ void copy_values(const short *values, int64 stride, int64 count, T *output) {
  int64 index = (int64)blockIdx.x * THREAD_COUNT + threadIdx.x;
  if (index < count) output[index] = values[index * stride];
}
