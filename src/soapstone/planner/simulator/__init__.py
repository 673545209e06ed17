"""The event simulation of a step, with contention."""
