"""Which ATen operators give the same bits on every machine. Other operators are refused.

A name covers its overloads and its in-place form. tests/pytorch/operator_audit.py checks the sets
and lists candidates for them (journal/design/pytorch-operators.md).
"""


def _split_names(text: str) -> frozenset[str]:
    return frozenset(text.split())


# The PyTorch releases that the audit passes with, each from a job revision. With any other, a
# portable operator may call the C library, so all machines of a job must have the same one.
AUDITED_RELEASES = {"2.13.0": 3, "2.14.1": 4}
# Jobs of revision 1 replace only these, by their float64 versions, and refuse nothing.
FLOAT64_OPERATORS = _split_names(
    """
    acosh asinh atan2 atanh binary_cross_entropy celu cosh elu gelu gelu_backward igamma igammac
    logaddexp logaddexp2 mish mish_backward polygamma sinh softplus special_chebyshev_polynomial_t
    special_log_ndtr special_shifted_chebyshev_polynomial_t special_shifted_chebyshev_polynomial_u
    special_shifted_chebyshev_polynomial_v special_shifted_chebyshev_polynomial_w special_xlog1py
    """
)
# Elementwise operators that reach the C library only for an incomplete vector.
VECTORIZED_OPERATORS = _split_names(
    """
    atan2 celu cosh elu elu_backward exp2 gelu gelu_backward hypot log_sigmoid_forward logaddexp
    logaddexp2 mish mish_backward sinh softplus softplus_backward
    """
)
# Portable for every dtype.
GENERIC_OPERATORS = _split_names(
    """
    _assert_async _chunk_cat _coalesce _coalesced _conj _conj_physical _efficientzerotensor _fft_c2c
    _fft_c2r _fft_r2c _index_put_impl _indices _is_all_true _is_any_true _local_scalar_dense
    _neg_view _nnz _pack_padded_sequence _reshape_alias _sparse_coo_tensor_with_dims_and_tensors
    _to_copy _to_dense _to_sparse _unsafe_index _unsafe_view _values add alias alias_copy all any
    as_strided as_strided_copy as_strided_scatter cat clone complex conj_physical constant_pad_nd
    copy dense_dim detach diag_embed diagonal diagonal_backward diagonal_copy diagonal_scatter div
    embedding empty empty_like empty_permuted empty_strided eq equal expand expand_copy eye fill
    flip full full_like gather ge gt index index_add index_copy index_fill index_put index_select
    indices is_coalesced is_same_size isinf isnan le lift_fresh lift_fresh_copy lt masked_fill
    masked_scatter masked_select mean mul narrow_copy ne neg new_empty new_empty_strided new_full
    new_ones new_zeros nonzero ones ones_like permute permute_copy
    profiler::_record_function_enter_new profiler::_record_function_exit repeat resize resize_as
    roll rsub scalar_tensor scatter scatter_add select select_backward select_scatter set slice
    slice_backward slice_scatter sparse_dim split split_with_sizes split_with_sizes_copy squeeze
    squeeze_copy stack sub sum t t_copy take transpose transpose_copy tril triu unbind unbind_copy
    unfold unfold_backward unfold_copy unsafe_split unsafe_split_with_sizes unsqueeze unsqueeze_copy
    values view view_as_complex view_as_real view_copy where zero zeros zeros_like
    """
)
# Portable for float32, float64, integers and booleans. No caller of MKL's LAPACK belongs here: the
# audit cannot see into it, and its float32 Cholesky factor depends on the CPU vendor.
REAL_OPERATORS = _split_names(
    """
    __ilshift__ __irshift__ __lshift__ __rshift__ _adaptive_avg_pool2d _adaptive_avg_pool2d_backward
    _adaptive_avg_pool3d _adaptive_avg_pool3d_backward _cdist_backward _cdist_forward _ctc_loss
    _ctc_loss_backward _embedding_bag _embedding_bag_backward _embedding_bag_forward_only
    _embedding_bag_per_sample_weights_backward _histogramdd_bin_edges _histogramdd_from_bin_cts
    _histogramdd_from_bin_tensors _linalg_check_errors _log_softmax _log_softmax_backward_data
    _pdist_backward _pdist_forward _prelu_kernel _prelu_kernel_backward _safe_softmax
    _segment_reduce_backward _softmax _softmax_backward_data _trilinear _unique _unique2
    _unsafe_masked_index _unsafe_masked_index_put_accumulate _upsample_bilinear2d_aa
    _upsample_bilinear2d_aa_backward _upsample_nearest_exact1d _upsample_nearest_exact1d_backward
    _upsample_nearest_exact2d _upsample_nearest_exact2d_backward _upsample_nearest_exact3d
    _upsample_nearest_exact3d_backward _weight_norm_interface _weight_norm_interface_backward abs
    adaptive_max_pool2d adaptive_max_pool2d_backward adaptive_max_pool3d
    adaptive_max_pool3d_backward addbmm addcdiv addcmul addmm addmv addr allclose amax amin aminmax
    angle arange argmax argmin avg_pool2d avg_pool2d_backward avg_pool3d avg_pool3d_backward baddbmm
    batch_norm_backward binary_cross_entropy_backward binary_cross_entropy_with_logits bincount
    bitwise_and bitwise_left_shift bitwise_not bitwise_or bitwise_right_shift bitwise_xor block_diag
    bmm bucketize ceil channel_shuffle clamp clamp_max clamp_min col2im convolution
    convolution_backward copysign cos count_nonzero cummax cummin cumprod cumsum deg2rad dist dot
    embedding_dense_backward erf erfc erfinv exp expm1 fft_fftfreq fft_rfftfreq floor floor_divide
    fmax fmin fmod frac fractional_max_pool2d fractional_max_pool2d_backward fractional_max_pool3d
    fractional_max_pool3d_backward frexp gcd glu glu_backward grid_sampler_2d
    grid_sampler_2d_backward grid_sampler_3d grid_sampler_3d_backward hamming_window hann_window
    hardshrink hardshrink_backward hardsigmoid hardsigmoid_backward hardswish hardswish_backward
    hardtanh hardtanh_backward heaviside histc histogram huber_loss huber_loss_backward im2col
    index_reduce isin isneginf isposinf kthvalue lcm leaky_relu leaky_relu_backward lerp lgamma
    linalg_cross linalg_vector_norm linspace log1p log_sigmoid_backward logical_and logical_not
    logical_or logical_xor logit logit_backward lu_unpack masked_scatter_backward max
    max_pool2d_with_indices max_pool2d_with_indices_backward max_pool3d_with_indices
    max_pool3d_with_indices_backward max_unpool2d max_unpool3d maximum median min minimum mm mode
    mse_loss mse_loss_backward multi_margin_loss multi_margin_loss_backward
    multilabel_margin_loss_backward multilabel_margin_loss_forward mv mvlgamma nan_to_num nanmedian
    nansum native_batch_norm_backward native_dropout_backward native_group_norm
    native_group_norm_backward native_layer_norm native_layer_norm_backward nextafter
    nll_loss2d_backward nll_loss2d_forward nll_loss_backward nll_loss_forward nonzero_static norm
    pixel_shuffle pixel_unshuffle prod put rad2deg rand rand_like randint randint_like random
    randperm reciprocal reflection_pad1d reflection_pad1d_backward reflection_pad2d
    reflection_pad2d_backward reflection_pad3d reflection_pad3d_backward relu remainder renorm
    repeat_interleave replication_pad1d replication_pad1d_backward replication_pad2d
    replication_pad2d_backward replication_pad3d replication_pad3d_backward rot90 round
    rrelu_with_noise rrelu_with_noise_backward rsqrt scatter_reduce searchsorted segment_reduce sgn
    sigmoid sigmoid_backward sign signbit silu silu_backward sin smooth_l1_loss
    smooth_l1_loss_backward soft_margin_loss soft_margin_loss_backward softshrink
    softshrink_backward sort sparse_mask std std_mean tanh tanh_backward threshold
    threshold_backward topk trace tril_indices triu_indices trunc uniform unique_consecutive
    unique_dim upsample_bicubic2d upsample_bicubic2d_backward upsample_bilinear2d
    upsample_bilinear2d_backward upsample_linear1d upsample_linear1d_backward upsample_nearest1d
    upsample_nearest1d_backward upsample_nearest2d upsample_nearest2d_backward upsample_nearest3d
    upsample_nearest3d_backward upsample_trilinear3d upsample_trilinear3d_backward var var_mean vdot
    xlogy
    """
)
# For those dtypes, portable between machines with the same C library.
C_LIBRARY_OPERATORS = _split_names(
    """
    _dirichlet_grad _sample_dirichlet _standard_gamma _standard_gamma_grad acosh asinh atanh
    binomial cauchy digamma geometric i0 igamma igammac ldexp log_normal logcumsumexp logspace
    multinomial poisson polar polygamma sinc special_airy_ai special_bessel_j0 special_bessel_j1
    special_bessel_y0 special_bessel_y1 special_chebyshev_polynomial_t
    special_chebyshev_polynomial_u special_chebyshev_polynomial_v special_chebyshev_polynomial_w
    special_entr special_erfcx special_hermite_polynomial_h special_hermite_polynomial_he
    special_i0e special_i1 special_i1e special_laguerre_polynomial_l special_legendre_polynomial_p
    special_log_ndtr special_modified_bessel_i0 special_modified_bessel_i1
    special_modified_bessel_k0 special_modified_bessel_k1 special_ndtri
    special_scaled_modified_bessel_k0 special_scaled_modified_bessel_k1
    special_shifted_chebyshev_polynomial_t special_shifted_chebyshev_polynomial_u
    special_shifted_chebyshev_polynomial_v special_shifted_chebyshev_polynomial_w
    special_spherical_bessel_j0 special_xlog1py special_zeta
    """
)
# Likewise for complex numbers.
COMPLEX_OPERATORS = _split_names(
    """
    abs addmm angle bmm exp log mm pow sgn sqrt tanh
    """
)
