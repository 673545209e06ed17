"""Tiled causal attention."""
