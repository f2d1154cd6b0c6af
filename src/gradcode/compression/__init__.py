"""Rotation, quantization, scales and the quantized update."""
