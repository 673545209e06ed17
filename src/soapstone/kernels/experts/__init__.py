"""Kernels of a mixture of experts: routing, grouped products and the balancing loss."""
