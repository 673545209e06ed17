"""Lowering of a graph and a strategy to the programs that planner and runtime share."""
