/* The kernels have the bits of those in _native, if compiled with --fmad=false and --ftz=false.
   They use only shared memory, __syncthreads and integer atomics, which the tests emulate.
   A floating-point scalar is passed as a double. */
typedef long long int64;
typedef unsigned long long uint64;

#define DEVICE __device__ __forceinline__
#define UNROLL _Pragma("unroll")

enum { THREAD_COUNT = 256 };

/* Combine one value per thread by halving, the order of sum_squares in _native/branches.h. */
template <int COUNT, class T, class Function> DEVICE T reduce_block(T value, Function combine) {
  __shared__ T values[COUNT];
  __syncthreads();
  values[threadIdx.x] = value;
  for (int half = COUNT / 2; half; half /= 2) {
    __syncthreads();
    if (threadIdx.x < half)
      values[threadIdx.x] = combine(values[threadIdx.x], values[threadIdx.x + half]);
  }
  __syncthreads();
  return values[0];
}

template <int COUNT, class T> DEVICE T sum_block(T value) {
  return reduce_block<COUNT>(value, [](T a, T b) { return a + b; });
}
