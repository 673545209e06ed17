"""A controller notices when the file with its highest revision may itself be old."""

import contextlib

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
    with open_mark(tmp_path / "revision") as mark:
        assert (mark.revision, mark.suspicion) == (7, expected)
