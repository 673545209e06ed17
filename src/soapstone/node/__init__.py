"""The node agent and its profiler."""

import os

# Nothing uses BLAS, and NumPy would start one idle thread for each CPU in every process.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
