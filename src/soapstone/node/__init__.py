"""The node agent, its profiler and the local launcher."""
