"""Numba kernels whose results depend only on their arguments."""
