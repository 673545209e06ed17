"""The node agent, its profiler and the local launcher."""

import os

# Nothing uses BLAS, and NumPy would start one idle thread for each CPU in every process.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
