"""Fault-tolerant, verified, compressed data-parallel training."""
