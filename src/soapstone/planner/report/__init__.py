"""Explanations and timelines of a plan."""
