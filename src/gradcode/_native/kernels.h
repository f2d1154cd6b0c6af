/* The interface between module.c, which checks bounds, and the kernels, which do not. */
#pragma once
#include <stdint.h>

enum {
  BLOCK_LENGTH = 256, /* The unit of striping, bit packing and update scales. */
  MIN_SEGMENT_LENGTH = 4096,
  MAX_SEGMENT_LENGTH = 65536,
  SIGN_TABLE_SIZE = MAX_SEGMENT_LENGTH / 8,
  PRECISE_UPDATE_BITS = 16,
  MAX_PACKED_BLOCK_SIZE = 1 + 4 * BLOCK_LENGTH,
  MAX_BLOCK_RESIDUAL_LENGTH = 1 + 3 * BLOCK_LENGTH, /* In 16-bit words; see update.h. */
  HASH_SIZE = 32,
  HASH_LEAF_SIZE = 1024,
  KEY_COUNT = 7,
  KEY_LENGTH = 2048,
  MULTIPLIER_COUNT = KEY_COUNT * MAX_SEGMENT_LENGTH / KEY_LENGTH,
};

typedef struct {
  float *data;
  long row_count, column_count;
  long row_stride, column_stride; /* In elements. */
} Matrix;

typedef struct {
  Matrix a, b, output; /* The column stride of output is 1. */
  const float *bias;   /* One value per column, or NULL. */
  int relu, accumulate;
  float multiplier;
} Product;

typedef struct {
  Matrix a, b, output;
  Matrix addend, mask; /* Shaped like output, with a column stride of 1, or with NULL data. */
  float multiplier;
  int relu;
} Int16Product;

/* A quantized left operand, in the format of masked_matrix.h. */
typedef struct {
  int32_t *data;
  long row_count, depth;
} PackedRows;

typedef struct {
  PackedRows a;
  Matrix b, output, mask;
  float multiplier;
} MaskedProduct;

/* a has the format of masked_float.h. mask may be output. */
typedef struct {
  const float *a;
  Matrix b, output, mask;
  float multiplier;
} MaskedFloatProduct;

/* A matrix in bytes, as words[column / SCREEN_PANEL_COLUMNS][row / 4][column], and a scale and two
   dither values for each of its rows. */
typedef struct {
  int32_t *words;
  float *scales;
  const float *dither, *sample_dither;
} ScreenWeights;

/* A rounded row of the left operand. The offsets are subtracted from its integer products. */
typedef struct {
  float scale, norm, offset;
  int32_t byte_offset;
} ScreenRow;

typedef struct {
  const int8_t *bytes;
  const ScreenRow *rows;
  const int32_t *words;
  const float *column_norms, *column_offsets;
  long depth;
  float multiplier;
  Matrix output;
} ScreenProduct;

/* SPARSE_FLOAT_FACTOR is SPARSE_FLOAT with the blocks and panels of a FactoredMatrix, and
   SPARSE_FLOAT_DEEP with deeper blocks, which suit fewer nonzero values. With DENSE_FACTOR, a
   FactoredMatrix holds the plain rows of the transpose of a, and of its other factor. */
enum { SPARSE_FLOAT, SPARSE_INT16, SPARSE_FLOAT_FACTOR, SPARSE_FLOAT_DEEP, DENSE_FACTOR };

/* A left operand without its zeros, in the format of sparse_matrix.h. */
typedef struct {
  uint8_t *data;
  long row_count, depth;
  int format;
} SparseMatrix;

typedef struct {
  SparseMatrix a;
  Matrix b, output, addend;
} SparseProduct;

/* The product of a and a packed matrix of column_count columns, or its transpose. */
typedef struct {
  SparseMatrix a;
  uint8_t *panels;
  long column_count;
  int is_transposed;
} FactoredMatrix;

typedef struct {
  float min_nonzero, max;
} MagnitudeRange;

/* Consecutive values of the flat gradient: those of factored if values is NULL. */
typedef struct {
  const float *values;
  long length;
  FactoredMatrix factored;
} GradientPart;

/* A row of Layout.table. */
typedef struct {
  int64_t offset, length;              /* In the padded, rotated vector. */
  int64_t weight_offset, weight_count; /* In the flat weights. */
  int64_t row_length, first_column;    /* Of an embedding table; otherwise 0. */
} Segment;

typedef struct {
  const Segment *segments;
  const GradientPart *parts;
  long segment_count, part_count;
  const uint32_t *signs;
  const float *scales;
  uint64_t dither_seed;
  int negate_dither;
  void *values;
  int item_size; /* Of values: 1 or 2. */
  /* A peak is a segment's largest magnitude before dither, in units of its scale, or NaN if the
     rotated gradient is not finite. energies are meaningful only below 32767, and values only
     within the range of their type. */
  float *energies, *peaks;
} Quantization;

/* A matrix over GF(prime), applied to the blocks from start to stop of each message. */
typedef struct {
  const void **inputs;
  const uint8_t *item_sizes; /* Of the vectors that are encoded: 1 or 2. */
  long input_count;
  const int32_t *coefficients;
  long row_count, stripe_count;
  int prime, symbol_bits;
  long vector_block_count, start, stop;
} Code;

/* Where and how the update stores a segment. */
typedef struct {
  int64_t offset, bits, keeps_zero_sign;
} UpdateFormat;

/* The settings of one segment in one step; training/step_settings.py describes them. */
typedef struct {
  float is_adam, is_nesterov, learning_rate, first_decay, second_decay, epsilon, decay_fraction,
      coupled_decay, noise_deviation, row_threshold, open_moment, max_gradient_rms, gradient_factor,
      is_skipped;
} SegmentStep;

/* Settings that override those of the segment for the flat weights from start to stop. */
typedef struct {
  int64_t start, stop;
  SegmentStep step;
} TensorStep;

typedef struct {
  /* These start at the first segment, at first_weight and first_value. Each output may be its
     input, or NULL. If both are NULL, only signal is written. */
  const float *weights;
  float *new_weights;
  const uint32_t *moments;
  uint32_t *new_moments;
  int moment_count; /* Words per value. */
  int has_gate;
  uint8_t *update; /* NULL in a replay, whose outputs are read again at once. */
  /* These two start at the weight with index first_weight, and may be NULL. */
  const float *factors; /* Multiply the unrotated total. */
  float *signal;        /* Receives the gradient where the gate is open, and else zero. */
  long first_weight, first_value;
  const TensorStep *tensor_steps; /* Disjoint and in ascending order. They require has_gate. */
  long tensor_step_count;
} Optimizer;

/* The unread part of a vector of int32 values, either plain or as pack_integers writes it. */
typedef struct {
  const uint8_t *data;
  long size;
  int is_packed;
} Term;

/* Contiguous planes of equal shape, and the increasing offsets of their rows in a padded plane. */
typedef struct {
  float *data;
  const int64_t *row_starts;
  long row_count, row_length;
} Planes;

typedef struct {
  Planes inputs, outputs;
  const int64_t *tap_offsets; /* Of the input that each tap reads, from the output's offset. */
  long plane_count, channel_count, tap_count;
} Depthwise;

/* The depthwise kernels access up to PLANE_TILE_LENGTH values past the end of a padded plane. */
enum { PLANE_TILE_LENGTH = 64, TAP_SUM_COUNT = 16 };

/* Returned by the matrix products and decode_blocks if an allocation fails. */
enum { OUT_OF_MEMORY = -2 };

typedef struct {
  void (*add_byte_multiple)(const uint8_t *input, int coefficient, long size, uint8_t *output);
  void (*compute_digest)(const uint8_t *data, long size, uint8_t *scratch);
  void (*activate_lstm)(long row_count, long width, float *gates, const float *old_cells,
                        float *cells, float *hidden);
  void (*propagate_lstm)(long row_count, long width, const float *gates, const float *old_cells,
                         const float *hidden_slopes, float *cell_slopes, float *gate_slopes);
  void (*convolve_planes)(const Depthwise *layer, const float *weights, float *padded, float *sums);
  void (*correlate_planes)(const Depthwise *layer, float *partial_sums, float *padded,
                           float *slopes);
  void (*activate_gru)(long row_count, long width, float *gates, const float *products,
                       float *hidden);
  void (*propagate_gru)(long row_count, long width, const float *gates, const float *products,
                        const float *old_hidden, float *hidden_slopes, float *gate_slopes,
                        float *product_slopes);
  void (*sum_row_squares)(Matrix a, double *sums);
  void (*rectify_rows)(Matrix a, float tolerance, uint8_t *has_tie, uint8_t *is_tie);
  void (*multiply_float64)(const double *a, long row_count, Matrix b, double *output);
  int (*multiply_matrices)(const Product *product);
  void (*encode_blocks)(const Code *code, uint8_t *message);
  long (*decode_blocks)(const Code *code, uint16_t *residues);
  void (*lift_residues)(const uint16_t *residues, const int32_t *reference, int32_t *output,
                        long length, int prime, int accumulate);
  long (*pack_integers)(const void *values, int item_size, long block_count, uint8_t *output);
  int (*unpack_integers)(const uint8_t *data, long size, long block_count, int32_t *values,
                         int accumulate);
  uint64_t (*compute_fingerprint)(const void *values, int item_size, long length,
                                  const int16_t *keys, const uint64_t *multipliers);
  double (*measure_energy)(const int32_t *values, long length);
  int (*quantize_segments)(const Quantization *job);
  void (*dequantize_segment)(const Segment *segment, const int32_t *total, const uint32_t *signs,
                             float scale, float *gradient, float *scratch);
  double (*optimize_segment)(const Segment *segment, const uint32_t *signs, float scale,
                             SegmentStep step, UpdateFormat format, const Optimizer *optimizer,
                             void *scratch);
  int (*skip_values)(Term *term, long length);
  int (*add_terms)(Term *terms, long term_count, long length, int32_t *total);
  uint16_t *(*update_segment)(const Segment *segment, UpdateFormat format, const uint8_t *blocks,
                              const float *weights, float *new_weights, uint16_t *residuals);
  int (*multiply_int16)(const Int16Product *product);
  int (*multiply_masked)(const MaskedProduct *product);
  void (*pack_sparse_tiles)(Matrix a, const SparseMatrix *packed, long start, long stop);
  int (*multiply_sparse)(const SparseProduct *product);
  void (*pack_panels)(Matrix b, const FactoredMatrix *matrix, long start, long stop);
  int (*expand_bands)(const FactoredMatrix *matrix, float *output, long start, long stop);
  void (*pack_rows)(Matrix a, const PackedRows *packed, long start, long stop);
  const uint16_t *(*revert_segment)(const Segment *segment, UpdateFormat format,
                                    const uint8_t *blocks, const float *new_weights, float *weights,
                                    const uint16_t *residuals, const uint16_t *end);
  MagnitudeRange (*measure_magnitudes)(Matrix a);
  void (*pack_sample_groups)(Matrix a, float *packed, long start, long stop);
  int (*multiply_masked_float)(const MaskedFloatProduct *product, float *peak);
  void (*round_screen_weights)(Matrix b, const ScreenWeights *weights, long start, long stop,
                               double *row_energies, float *column_sums);
  void (*round_screen_samples)(Matrix a, const ScreenWeights *weights, int8_t *bytes,
                               ScreenRow *rows);
  void (*screen_outputs)(const ScreenProduct *product, double *margin_energies);
  void (*find_row_minima)(Matrix a, float *minima);
} KernelTable;

/* Floats of scratch memory, aligned to 64 bytes, that the segment kernels need. */
enum { SCRATCH_LENGTH = MAX_SEGMENT_LENGTH + MAX_SEGMENT_LENGTH / 4 };

extern const KernelTable scalar_kernels, avx2_kernels, avx512_kernels, avx512vnni_kernels;
