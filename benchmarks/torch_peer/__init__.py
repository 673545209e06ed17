"""The PyTorch baseline that `benchmarks/torch_baseline.py` launches."""
