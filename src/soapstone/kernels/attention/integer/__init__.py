"""Attention with integer tile products, for int8 jobs."""
