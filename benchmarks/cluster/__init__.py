"""The parts of `benchmarks.cluster_efficiency` that run on every machine."""
