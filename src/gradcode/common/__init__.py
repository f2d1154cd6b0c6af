"""Hashing, files, threads and formatting, without any knowledge of training."""
