"""The threads that run kernels."""
