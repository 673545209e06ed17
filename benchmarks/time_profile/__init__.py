"""Measures where the time of a job on separate machines goes (journal/where-time-goes.md)."""
