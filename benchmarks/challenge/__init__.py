"""Attempts to beat the search in its own simulator."""
