"""Python subprocesses for tests that need their own compilation target or cache directory."""

import os
import subprocess
import sys

AVX2_ENVIRONMENT = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma"}


def run_python(program, environment):
    """Return the output of `program`, run with the additional variables in `environment`."""
    command = [sys.executable, "-c", program]
    return subprocess.check_output(command, env=os.environ | environment, text=True)
