"""Long runs of tiny, odd-shaped models through `soapstone train`, compared with the reference."""

from pathlib import Path
from typing import NamedTuple

from tests.support.commands import (
    check_equals_reference,
    read_steps,
    run_command,
    run_reference,
    write_job_file,
)

STEP_COUNT = 600
AVX2_ENVIRONMENT = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma"}


class Case(NamedTuple):
    """One run. With `is_avx2` the cluster's kernels, but not the reference's, are AVX2."""

    family: str
    node_count: int
    strategy: str
    thread_count: int
    is_avx2: bool = False
    precision: str = "fp32"

    def __str__(self) -> str:
        target = "avx2" if self.is_avx2 else "native"
        layout = f"{self.node_count}x{self.thread_count}"
        return f"{self.family}-{self.precision}-{self.strategy}-{layout}-{target}"


def prepare_family(directory: Path, family: str, precision: str) -> Path:
    """Write the family's job and run its reference. mistral has samples of skewed lengths."""
    data = {"packing": "document", "eos_token_id": 0} if family == "mistral" else {}
    job_path = write_job_file(
        directory,
        family,
        steps=STEP_COUNT,
        token_count=40_000,
        data=data,
        training={"precision": precision},
    )
    rows = read_steps(run_reference(job_path))
    assert len(rows) == STEP_COUNT
    assert rows[-1]["loss"] < rows[0]["loss"] / 2
    return job_path


def check_case(case: Case, job_path: Path, output: Path) -> None:
    """Train the prepared job, and compare every step and the export with the reference."""
    run_command(
        *("train", job_path, "--output", output, "--strategy", case.strategy),
        *("--nodes", case.node_count, "--cores-per-node", case.thread_count),
        environment=AVX2_ENVIRONMENT if case.is_avx2 else None,
    )
    check_equals_reference(output, job_path.parent / "reference")
    if case.strategy != "search":
        assert {row["node_count"] for row in read_steps(output)} == {case.node_count}
