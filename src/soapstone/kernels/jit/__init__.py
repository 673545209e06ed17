"""Compilation of kernels, and its disk cache."""
