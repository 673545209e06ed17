"""The kernels of mixtures of experts: routing, and products grouped by expert."""
