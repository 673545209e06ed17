"""Ended jobs without a state machine: their index, their copies, and their way in and out."""
