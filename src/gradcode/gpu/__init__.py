"""Computes the forecaster's shards on an NVIDIA GPU, with the bits of the CPU's kernels."""
