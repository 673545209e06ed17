"""The step log is complete and free of repeats after a crash at any byte."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from soapstone.data import schedule
from soapstone.jobs.resolve import resolve_job
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.step_log import StepLog, build_step_lines, check_logged_skip_steps
from soapstone.outputs.summary import RunTotals, build_summary
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.errors import InputError
from soapstone.spec.job import Mixture
from soapstone.spec.metrics import StepMetrics
from tests.support.commands import read_steps, read_tree
from tests.support.jobs import build_tiny_job
from tests.support.recipes import SOURCES, write_recipe

ROWS = [
    HistoryRow(
        metrics=StepMetrics(step, 8 / step, 1.0, 0.5, 100, 3.0 if step == 2 else None),
        digest=f"{step:032x}",
        generation=1,
        node_count=2,
        committed_at=committed_at,
        step_seconds=1.0,
    )
    for step, committed_at in [(1, 101.0), (2, 102.0), (3, 106.0)]
]


@pytest.fixture
def job(tmp_path):
    return build_tiny_job(tmp_path / "data", global_batch_size=2)


def complete_log(directory, job):
    with directory, StepLog(directory, job) as log:
        log.append_rows(ROWS[log.last_step :])


def test_lines_and_events(tmp_path, job):
    directory = OutputDirectory(tmp_path / "output")
    complete_log(directory, job)
    lines = read_steps(directory.path)
    assert [line.get("validation_loss", "absent") for line in lines] == ["absent", 3.0, "absent"]
    assert len({tuple(sample) for line in lines for sample in line["samples"]}) == 6
    events = EventAccumulator(str(directory.events_path)).Reload()
    assert [(event.step, event.value) for event in events.Scalars("loss")[:2]] == [(1, 8), (2, 4)]
    assert [(event.step, event.wall_time) for event in events.Scalars("validation_loss")] == [
        (2, 102)
    ]


def log_first_step(path, job, metrics):
    with OutputDirectory(path) as directory, StepLog(directory, job) as log:
        log.append_rows([replace(ROWS[0], metrics=metrics)])
    return directory


def test_statistics_are_lists_in_a_line_and_scalars_in_the_events(tmp_path, job):
    statistics = (("load", (1.0, 2.0)), ("penalty", (3.0,)))
    directory = log_first_step(tmp_path / "a", job, replace(ROWS[0].metrics, statistics=statistics))
    assert read_steps(directory.path)[0]["statistics"] == {"load": [1, 2], "penalty": [3]}
    events = EventAccumulator(str(directory.events_path)).Reload()
    assert [events.Scalars(tag)[0].value for tag in ("load/0", "load/1", "penalty")] == [1, 2, 3]


def test_only_a_step_with_targets_must_be_listed_to_have_been_skipped(tmp_path, job):
    skipped = StepMetrics(1, None, None, 0.5, 0)
    masked = replace(skipped, masked_tokens=64)
    check_logged_skip_steps(log_first_step(tmp_path / "a", job, masked), job)
    with pytest.raises(InputError, match="skip_steps"):
        check_logged_skip_steps(log_first_step(tmp_path / "b", job, skipped), job)


def test_steps_after_a_gap_keep_their_samples(job):
    assert list(build_step_lines(job, ROWS[::2])) == list(build_step_lines(job, ROWS))[::2]


@pytest.mark.parametrize("suffix", [b"", b"\0\0\0\n", b"\xff\n"])
def test_every_truncation_is_repaired(tmp_path, job, suffix):
    directory = OutputDirectory(tmp_path / "output")
    complete_log(directory, job)
    expected = read_tree(directory.path)
    content = expected[directory.steps_path]
    for byte_count in range(len(content) + 1):
        directory.steps_path.write_bytes(content[:byte_count] + suffix)
        complete_log(directory, job)
        assert read_tree(directory.path) == expected


def test_goodput_includes_recoveries():
    summary = build_summary(RunTotals(ROWS), peak_memory_bytes=5, recovery_count=1)
    assert (summary.tokens_per_second, summary.step_seconds) == (300 / 6, 1.0)


def test_a_line_takes_few_passes_over_the_phases(tmp_path):
    phases = [{"start_step": step, "weights": {"web": step}} for step in range(2, 1002)]
    job = resolve_job(write_recipe(tmp_path, SOURCES, steps=2000, phases=phases))
    directory = OutputDirectory(tmp_path / "output")
    with (
        patch.object(schedule, "build_interleaving", wraps=schedule.build_interleaving) as builds,
        patch.object(
            Mixture, "count_positions", autospec=True, side_effect=Mixture.count_positions
        ) as passes,
        directory,
        StepLog(directory, job) as log,
    ):
        for row in ROWS:
            log.append_rows([row])
    assert len(read_steps(directory.path)) == len(ROWS)
    assert builds.call_count == 1 and passes.call_count < 10 * len(ROWS)
