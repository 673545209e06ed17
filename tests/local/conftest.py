import pytest

from soapstone.node import topology


@pytest.fixture(autouse=True)
def hide_topology(monkeypatch, tmp_path):
    """Make every CPU a core of one socket, on any machine that runs the tests."""
    monkeypatch.setattr(topology, "CPU_DIRECTORY", tmp_path / "absent")
