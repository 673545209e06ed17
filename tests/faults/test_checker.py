"""The checker accepts a correct record, and rejects each kind of violation."""

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.protocol.api import JobStatus
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.registry import Quarantine
from soapstone.spec.job import Checkpoint
from soapstone.spec.metrics import StepMetrics
from tests.support.faults import checker
from tests.support.faults.history import (
    FINAL_CLIENT,
    End,
    Exported,
    Failure,
    Fault,
    RecordWriter,
    Request,
    Rows,
    Samples,
    Start,
    Statuses,
    Submitted,
    read_events,
)
from tests.support.faults.sample_log import LoggedSums, read_computed_samples
from tests.support.jobs import build_tiny_job

LIMIT_SECONDS = 10


def build_row(step, target_tokens=64, loss=1.0, **fields):
    row = HistoryRow(
        metrics=StepMetrics(step, loss, 1.0, 1.0, target_tokens),
        digest=f"digest{step}",
        generation=1,
        node_count=2,
        committed_at=step,
        step_seconds=1.0,
    )
    return replace(row, **fields)


def build_status(step, state="running", reason=None, **fields):
    status = JobStatus(
        **dict.fromkeys(("loss", "tokens_per_second", "plan_id", "copy_count")),
        **dict.fromkeys(("submitted_at", "start_step", "step_fraction", "peak_memory_bytes"), 0),
        job_id="a",
        name="a",
        state=state,
        reason=reason,
        is_input_error=False,
        generation=1,
        step=step,
        last_step=4,
        latest=build_row(step),
        nodes=(),
        recovery_count=0,
    )
    return Statuses([replace(status, **fields)])


def build_request(sent_at, reply, seconds=0.1):
    return Request("client", "operation", sent_at, sent_at + seconds, reply)


def build_reference():
    samples = [(epoch, index) for epoch in (0, 1) for index in (2, 0, 3, 1)]
    return {
        step: checker.ReferenceStep(
            build_row(step).metrics, f"digest{step}", samples[2 * step - 2 : 2 * step]
        )
        for step in range(1, 5)
    }


@pytest.fixture
def events(tmp_path):
    """A correct record, with a slow reply, an unavailable cluster and a long outage."""
    job = build_tiny_job(tmp_path, token_count=4 * 32 + 1, global_batch_size=2)
    return {
        "start": Start(0, job),
        "submit": build_request(0, Submitted("key", "a")),
        "slow": build_request(1, build_status(1), seconds=2),
        "status": build_request(2, build_status(2)),
        "unavailable": build_request(4, Failure("ClusterUnavailableError", "")),
        "pause": build_request(6, build_status(2, "paused", "node1 is disconnected")),
        "outage": Fault("kill", "node1", 5, 50, is_outage=True),
        "finish": build_request(55, build_status(4, "finished")),
        "history": build_request(56, Rows("a", 0, [build_row(step) for step in range(1, 5)])),
        "samples": build_request(
            56, Samples("a", {step: item.samples for step, item in build_reference().items()})
        ),
        "export": build_request(57, Exported("a", 4, "digest4")),
        "end": End(58),
    }


def list_broken_promises(events, reference=None):
    record = checker.Record(list(events))
    violations = checker.check_record(record, reference or build_reference(), LIMIT_SECONDS)
    return {violation.promise for violation in violations}


def test_correct_record_is_accepted_after_a_round_trip(events, tmp_path):
    writer = RecordWriter(tmp_path / "record.jsonl")
    for event in events.values():
        writer.write_event(event)
    writer.close()
    stored = read_events(tmp_path / "record.jsonl")
    assert list_broken_promises(stored) == set()
    summary = checker.summarize_record(checker.Record(stored))
    assert (summary["step_count"], summary["faults"]) == (4, {"kill": 1})
    assert summary["longest_stall_seconds"] == pytest.approx(5.1)


BAD_REPLIES = {
    "step committed twice": (4, build_status(2, latest=build_row(2, generation=2)), "P1"),
    "row of another step": (4, build_status(2, latest=build_row(1)), "P1"),
    "export of mixed steps": (4, Exported("a", 2, "digest1"), "P1"),
    "stale status": (4, build_status(1), "P2"),
    "stale history": (4, Rows("a", 0, [build_row(1)]), "P2"),
    "empty history": (4, Rows("a", 1, []), "P2"),
    "stale export": (4, Exported("a", 1, "digest1"), "P2"),
    "skipped step": (4, Rows("a", 0, [build_row(2)]), "P3"),
    "repeated step": (4, Rows("a", 1, [build_row(2), build_row(2)]), "P3"),
    "early finish": (4, build_status(2, "finished"), "P3"),
    "failed job": (4, build_status(2, "failed", "crash"), "P5"),
    "pause without reason": (4, build_status(2, "paused"), "P5"),
    "step during outage": (20, build_status(3), "P5"),
    "key with two jobs": (4, Submitted("key", "b"), "submit"),
    "job with two keys": (4, Submitted("other", "a"), "submit"),
    "lost submission": (4, Statuses([], is_listing=True), "submit"),
    "export of a wrong kept step": (4, Exported("a", 1, "digest2", is_kept=True), "P1"),
    "node in two jobs": (
        4,
        Statuses([build_status(2, job_id=key, nodes=("node1",)).statuses[0] for key in "ab"]),
        "queue",
    ),
    "quarantine": (4, build_status(2, quarantines={"node1": Quarantine("", 0)}), "quarantine"),
    "unknown job": (4, Failure("InputError", "no job a"), "error"),
}


@pytest.mark.parametrize("name", BAD_REPLIES)
def test_bad_reply_is_rejected(events, name):
    sent_at, reply, promise = BAD_REPLIES[name]
    *earlier, end = events.values()
    assert list_broken_promises([*earlier, build_request(sent_at, reply), end]) == {promise}


@pytest.mark.parametrize(
    ("name", "promise"),
    [("export", "P1"), ("history", "P3"), ("pause", "P5"), ("outage", "hang"), ("end", "record")],
)
def test_missing_event_is_rejected(events, name, promise):
    del events[name]
    assert list_broken_promises(events.values()) == {promise}


def test_kept_step_must_be_exported(events):
    job = replace(events["start"].job, checkpoint=Checkpoint(keep_every=1, keep_latest=1))
    start, *others, end = (events | {"start": Start(0, job)}).values()
    assert list_broken_promises([start, *others, end]) == {"P1"}
    export = build_request(57, Exported("a", 3, "digest3", is_kept=True))
    assert list_broken_promises([start, *others, export, end]) == set()


def test_job_that_continues_after_its_cancellation_is_rejected(events):
    events["status"] = replace(build_request(2, build_status(2, "cancelled")), operation="cancel")
    assert list_broken_promises(events.values()) == {"queue"}


def test_pause_by_a_user_is_no_reaction_to_an_outage(events):
    events["pause"] = build_request(6, build_status(2, "paused", checker.USER_PAUSE_REASON))
    assert list_broken_promises(events.values()) == {"P5"}


@pytest.mark.parametrize(
    ("fields", "promise"),
    [({"digest": "other"}, "P4"), ({"loss": 1.0000001}, "P4"), ({"target_tokens": 96}, "P3")],
)
def test_difference_from_the_reference_is_rejected(events, fields, promise):
    events["history"].reply.rows[2] = build_row(3, **fields)
    assert list_broken_promises(events.values()) == {promise}


@pytest.mark.parametrize("samples", [[(0, 2), (0, 1)], [(0, 3), (0, 4)], [(0, 3), (2, 1)]])
def test_epoch_that_is_not_a_permutation_is_rejected(events, samples):
    reference = build_reference()
    reference[2] = reference[2]._replace(samples=samples)
    events["samples"].reply.step_samples[2] = samples
    assert list_broken_promises(events.values(), reference) == {"P3"}


def test_record_without_steps_is_rejected(events):
    assert list_broken_promises([events["start"], events["submit"], End(1)]) == {"record"}


def test_other_samples_than_those_of_the_reference_are_rejected(events):
    events["samples"].reply.step_samples[2].reverse()
    assert list_broken_promises(events.values()) == {"P3"}
    del events["samples"]
    assert list_broken_promises(events.values()) == {"P3"}


def test_the_longest_stall_excludes_the_time_after_the_cancellation(events):
    cancellation = Request(FINAL_CLIENT, "cancel", 56, 56.1, build_status(4, "finished"))
    record = checker.Record([*events.values(), cancellation, Fault("kill", "node1", 200, 201)])
    assert checker.summarize_record(record)["longest_stall_seconds"] == pytest.approx(5.1)


def test_unavailability_after_the_last_fault_is_rejected(events):
    failure = build_request(57, Failure("ClusterUnavailableError", ""))
    end = events.pop("end")
    assert list_broken_promises([*events.values(), failure, end]) == set()
    failure = replace(failure, client=FINAL_CLIENT)
    assert list_broken_promises([*events.values(), failure, end]) == {"unavailable"}


@pytest.mark.parametrize(
    ("error_type", "sent_times", "is_violation"),
    [
        ("ChunksUnavailableError", [4], True),
        ("ChunksUnavailableError", [20, 53], False),
        ("ChunksUnavailableError", [60], True),
        ("ClusterUnavailableError", range(10, 50), False),
        ("ClusterUnavailableError", range(60, 65), False),
        ("ClusterUnavailableError", range(60, 85), True),
        ("ClusterUnavailableError", range(60, 90, 5), True),
        ("ClusterUnavailableError", [60, 300], False),
    ],
)
def test_unavailability_without_a_fault_is_rejected(events, error_type, sent_times, is_violation):
    failures = [build_request(time, Failure(error_type, "")) for time in sent_times]
    record = checker.Record([*events.values(), build_request(52, build_status(3)), *failures])
    assert any(checker.check_availability(record)) == is_violation


@pytest.mark.parametrize(
    ("sent_at", "seconds", "is_violation"), [(10, 30, False), (60, 5, False), (60, 30, True)]
)
def test_a_late_success_without_a_fault_is_rejected(events, sent_at, seconds, is_violation):
    request = Request("exporter", "export", sent_at, sent_at + seconds, Exported("a", 2, "digest2"))
    record = checker.Record([*events.values(), build_request(52, build_status(3)), request])
    assert any(checker.check_availability(record)) == is_violation


@pytest.mark.parametrize("stage_count", [1, 2])
def test_a_stage_that_logs_no_samples_is_rejected(events, tmp_path, stage_count):
    reference = build_reference()
    parts = {(stage, 0) for stage in range(stage_count)}
    entries = [
        LoggedSums("a", 1, step, 1, [(0, 0, *sample) for sample in item.samples], parts)
        for step, item in reference.items()
    ]
    (tmp_path / "node0.samples").write_bytes(msgspec.json.Encoder().encode_lines(entries))
    record = checker.Record(list(events.values()))
    violations = checker.check_computed_samples(record, reference, read_computed_samples(tmp_path))
    assert {violation.promise for violation in violations} == ({"P3"} if stage_count > 1 else set())
