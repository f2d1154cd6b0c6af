/* Compiled once per instruction set, with KERNEL_TABLE defined as the name of the table. */
#include "kernels.h"

#include "branches.h"
#include "byte_field.h"
#include "depthwise.h"
#include "digests.h"
#include "field.h"
#include "fingerprint.h"
#include "gru.h"
#include "int16_matrix.h"
#include "integer_codec.h"
#include "lstm.h"
#include "masked_float.h"
#include "masked_matrix.h"
#include "matrix.h"
#include "optimizer.h"
#include "quantization.h"
#include "rotation.h"
#include "screening.h"

const KernelTable KERNEL_TABLE = {
    add_byte_multiple, compute_digest,
    activate_lstm,     propagate_lstm,      convolve_planes, correlate_planes,
    activate_gru,      propagate_gru,
    sum_row_squares,   rectify_rows,        multiply_float64,
    multiply_matrices, encode_blocks,       decode_blocks,   lift_residues,     pack_integers,
    unpack_integers,   compute_fingerprint, measure_energy,  quantize_segments, dequantize_segment,
    optimize_segment,  skip_values,         add_terms,       update_segment,    multiply_int16,
    multiply_masked,   pack_sparse_tiles,   multiply_sparse, pack_panels,       expand_bands,
    pack_rows,         revert_segment,      measure_magnitudes,
    pack_sample_groups, multiply_masked_float,
    round_screen_weights, round_screen_samples, screen_outputs, find_row_minima,
};
