/* The interface between module.c, which checks bounds, and the kernels, which do not. */
#pragma once
#include <stdint.h>

typedef struct {
  float *data;
  long row_count, column_count;
  long row_stride, column_stride; /* In elements. */
} Matrix;

typedef struct {
  Matrix a, b, output; /* The column stride of output is 1. */
  const float *bias;   /* One value per column, or NULL. */
  int relu, accumulate;
} Product;

typedef struct {
  int (*multiply_matrices)(const Product *product);
} KernelTable;

extern const KernelTable scalar_kernels, avx2_kernels, avx512_kernels;
