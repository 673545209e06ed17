"""A controller notices when the file with its highest revision may itself be old."""

import contextlib
import time
from unittest.mock import Mock

import pytest

from soapstone.controller.metadata import high_water_mark
from soapstone.controller.restore.evidence import RollbackCause


def open_mark(path):
    return contextlib.closing(high_water_mark.HighWaterMark(path, "controller"))


@pytest.mark.parametrize(
    ("earlier_values", "expected"),
    [
        ({}, None),
        ({"read_boot_id": "earlier-boot"}, RollbackCause.REBOOT),
        ({"time.time_ns": 0}, RollbackCause.NEW_DIRECTORY),
    ],
    ids=["restart", "reboot", "restored-file"],
)
def test_a_reboot_and_a_restored_file_are_suspected(
    tmp_path, monkeypatch, earlier_values, expected
):
    monkeypatch.setattr(high_water_mark, "MAX_WRITE_NANOSECONDS", 10**12)
    with monkeypatch.context() as patch:
        for name, value in earlier_values.items():
            patch.setattr(f"{high_water_mark.__name__}.{name}", lambda value=value: value)
        with open_mark(tmp_path / "revision") as mark:
            mark.raise_revision(7)
            mark.clear_suspicion()
    with open_mark(tmp_path / "revision") as mark:
        assert (mark.revision, mark.suspicion) == (7, expected)


@pytest.mark.parametrize("suspicion", [RollbackCause.REBOOT, RollbackCause.NEW_DIRECTORY])
def test_a_restart_before_the_takeover_forgets_no_suspicion(tmp_path, suspicion):
    with open_mark(tmp_path / "revision") as mark:
        mark.suspicion = suspicion
        mark.raise_revision(7)
    with open_mark(tmp_path / "revision") as mark:
        assert (mark.revision, mark.suspicion) == (7, suspicion)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("gap_seconds", "cluster_id", "expected"),
    [(0, "1", None), (100, "1", RollbackCause.ABSENCE), (0, "2", RollbackCause.NEW_CLUSTER)],
)
def test_missed_writes_and_another_etcd_cluster_are_suspected(
    tmp_path, monkeypatch, is_restarted, gap_seconds, cluster_id, expected
):
    monkeypatch.setattr(high_water_mark, "MAX_WRITE_NANOSECONDS", 10**12)
    with open_mark(tmp_path / "revision") as mark:
        mark.record_response("1")
        mark.clear_suspicion()
    later_time = time.time() + gap_seconds
    monkeypatch.setattr(high_water_mark, "time", Mock(wraps=time, time=lambda: later_time))
    with open_mark(tmp_path / "revision") as reopened:
        mark = reopened if is_restarted else mark
        mark.max_gap_seconds = 50
        mark.record_response(cluster_id)
        assert mark.suspicion is expected
