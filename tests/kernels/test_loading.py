"""The disk cache, and loading all kernels ahead of use."""

from concurrent.futures import ThreadPoolExecutor

from tests.support.kernel_processes import run_python

COPY_PROGRAM = """
import numpy as np
from numba.core import event
from soapstone.kernels.rowwise.elementwise import copy_matrix
target = np.zeros((2, 3), np.float32)
with event.install_recorder("numba:compile") as recorder:
    copy_matrix(np.ones((2, 3), np.float32), target)
print(target.sum(), "compiled" if recorder.buffer else "loaded")
"""


def test_concurrent_writers_fill_the_cache_and_corrupt_files_are_replaced(tmp_path):
    environment = {"XDG_CACHE_HOME": str(tmp_path)}
    with ThreadPoolExecutor() as executor:
        outputs = list(executor.map(run_python, [COPY_PROGRAM] * 2, [environment] * 2))
    assert "6.0 compiled\n" in outputs
    assert run_python(COPY_PROGRAM, environment) == "6.0 loaded\n"
    for path in tmp_path.glob("soapstone/kernels/*/*"):
        path.write_bytes(path.read_bytes()[:-100] + bytes(100))
    assert run_python(COPY_PROGRAM, environment) == "6.0 compiled\n"
    assert run_python(COPY_PROGRAM, environment) == "6.0 loaded\n"


def test_kernels_run_without_a_usable_cache_directory(tmp_path):
    (tmp_path / "soapstone").write_text("not a directory")
    assert run_python(COPY_PROGRAM, {"XDG_CACHE_HOME": str(tmp_path)}) == "6.0 compiled\n"


def test_nothing_is_compiled_after_load_kernels():
    program = """
from numba.core import event
from soapstone.kernels import peak, self_test
from soapstone.kernels.jit import loading
from soapstone.kernels.threadpool import pool
loading.load_kernels()
with event.install_recorder("numba:compiler_lock") as recorder:
    loading.load_kernels(on_compile=lambda: print("cold"))
    pool.start_threads(2)
    self_test.verify_kernels()
    print(peak.measure_fma_peak(0.01) > 0, peak.measure_matmul_gflops(0.01) > 0)
print(len(recorder.buffer))
"""
    assert run_python(program, {}) == "True True\n0\n"
