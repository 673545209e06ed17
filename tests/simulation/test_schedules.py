"""Thousands of random fault schedules keep every promise, and broken protocols do not."""

import contextlib
import re

import pytest
from msgspec.structs import replace

from soapstone.controller.job import partners, status
from soapstone.controller.job.run import Run
from soapstone.controller.metadata.layout import DeposedError, Metadata
from soapstone.controller.metadata.store import MetadataUnavailableError
from soapstone.protocol.messages import Retain
from soapstone.storage.ledger import Ledger
from soapstone.storage.snapshots import SnapshotSchedule
from tests.support.simulation.controller import SimulatedController
from tests.support.simulation.disk import Store
from tests.support.simulation.events import ViolationError
from tests.support.simulation.metadata_store import MemoryStore
from tests.support.simulation.schedules import Schedule

SCHEDULE_COUNT = 2000
BATCH_SIZE = 100


@pytest.mark.parametrize("first_seed", range(0, SCHEDULE_COUNT, BATCH_SIZE))
@pytest.mark.parametrize("snapshot_interval", [1, 4])
def test_random_schedules_keep_the_promises(first_seed, snapshot_interval):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        try:
            Schedule(seed, snapshot_interval).run()
        except Exception as error:
            error.add_note(f"Schedule({seed}, {snapshot_interval}).run() repeats this failure")
            raise


def test_a_schedule_is_a_function_of_its_seed():
    first = Schedule(7)
    second = Schedule(7)
    first.run()
    second.run()
    assert first.world.store.entries == second.world.store.entries
    assert first.world.queue.now == second.world.queue.now


def remove_fsync(monkeypatch):
    monkeypatch.setattr(Store, "fsync_segment", lambda *arguments: None)


def commit_on_one_copy(monkeypatch):
    def choose_own_node(owners, *_):
        return {node.name: node.name for node in owners}

    monkeypatch.setattr(partners, "choose_partners", choose_own_node)


def commit_before_the_last_report(monkeypatch):
    handle_message = Run.handle_message

    def report_for_all_nodes(run, name, message):
        result = handle_message(run, name, message)
        for other in run.outline.nodes if run.is_running else ():
            if result is None and hasattr(message, "holders"):
                holders = run._holders[other]
                result = handle_message(run, other, replace(message, holders=holders))
        return result

    monkeypatch.setattr(Run, "handle_message", report_for_all_nodes)


def drop_fencing(monkeypatch):
    """Make stores accept every generation, and write records without conditions."""
    apply_now = MemoryStore.apply_now

    def apply_unconditionally(store, transaction):
        if any(key.startswith(("jobs/", "blobs/")) for key in transaction.puts):
            transaction = replace(transaction, conditions={}, deleted_prefixes=())
        return apply_now(store, transaction)

    monkeypatch.setattr(Ledger, "accepts_generation", lambda ledger, generation: True)
    monkeypatch.setattr(MemoryStore, "apply_now", apply_unconditionally)


def serve_status_from_memory(monkeypatch):
    def read_status(controller, job_id):
        machine = controller.coordinator.jobs.get(job_id)
        record = machine and machine.writer.confirmed
        return record and status.build_job_status(record, machine)

    monkeypatch.setattr(SimulatedController, "read_status", read_status)


def ignore_timeouts_of_writes(monkeypatch):
    write_record = Metadata.write_record

    def assume_success(metadata, term, write):
        with contextlib.suppress(MetadataUnavailableError):
            write_record(metadata, term, write)

    monkeypatch.setattr(Metadata, "write_record", assume_success)


def delete_pinned_steps(monkeypatch):
    is_obsolete = Retain.is_obsolete
    monkeypatch.setattr(
        Retain, "is_obsolete", lambda retain, key: is_obsolete(replace(retain, pinned=()), key)
    )


def treat_own_job_as_foreign(monkeypatch):
    monkeypatch.setattr(Ledger, "is_foreign", lambda ledger, fence: fence.latest is not None)


def delete_links(monkeypatch):
    monkeypatch.setattr(Ledger, "_find_needed_segments", lambda ledger, retained: set(retained))


def delete_links_of_earlier_generations(monkeypatch):
    find_needed_segments = Ledger._find_needed_segments

    def find_segments_of_own_generations(ledger, retained):
        generations = {segment_id.key.generation for segment_id in retained}
        return {
            s for s in find_needed_segments(ledger, retained) if s.key.generation in generations
        }

    monkeypatch.setattr(Ledger, "_find_needed_segments", find_segments_of_own_generations)


def acknowledge_gradients_without_snapshot(monkeypatch):
    monkeypatch.setattr(SnapshotSchedule, "list_logged_chunks", lambda self, _: list(self._phases))
    monkeypatch.setattr(Ledger, "find_unavailable", lambda ledger, key, chunks: set())


@pytest.mark.parametrize(
    ("mutate", "expected_violation"),
    [
        (remove_fsync, "P1: chunk .* was fsynced on \\[\\]"),
        (commit_on_one_copy, "P1: chunk .* was fsynced on \\['host.'\\]"),
        (commit_before_the_last_report, "P4: .* wrong digest"),
        (drop_fencing, "P2: step .* became"),
        (serve_status_from_memory, "P2: clients saw step"),
        (ignore_timeouts_of_writes, "P1: a store deleted"),
        (delete_pinned_steps, "P1: a store deleted"),
        (treat_own_job_as_foreign, "P1: a store removed .* as a foreign job"),
        (delete_links, "P1: a store deleted .* a link"),
        (delete_links_of_earlier_generations, "P1: a store deleted .* a link"),
        (acknowledge_gradients_without_snapshot, "P1: chunk .* was fsynced on"),
    ],
)
def test_the_simulator_catches_a_mutant(mutate, expected_violation, monkeypatch):
    mutate(monkeypatch)
    violations = []
    needs_redo_log = mutate in (
        delete_links,
        delete_links_of_earlier_generations,
        acknowledge_gradients_without_snapshot,
    )
    for seed in range(SCHEDULE_COUNT):
        try:
            Schedule(seed, 4 if needs_redo_log else 1).run()
        except (ViolationError, DeposedError) as error:
            violations.append(str(error))
            if re.match(expected_violation, str(error)):
                return
    pytest.fail(f"no schedule found {expected_violation!r}; other violations: {violations[:5]}")
