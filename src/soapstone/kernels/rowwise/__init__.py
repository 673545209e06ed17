"""Kernels whose work items are whole rows."""
