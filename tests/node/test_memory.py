"""The measured memory of a node."""

from types import SimpleNamespace

from soapstone.node import memory
from soapstone.node.supervisor import Supervisor
from tests.support.cgroups import mock_cgroups


def test_a_new_worker_does_not_report_the_peak_of_the_previous_one():
    meter = memory.MemoryMeter([])
    meter.peak_memory_bytes = 1 << 30
    idle_task_group = SimpleNamespace(create_task=lambda coroutine: coroutine.close())
    supervisor = Supervisor(object(), meter, idle_task_group)
    supervisor.start_worker(
        SimpleNamespace(job_id="job-1", generation=1, step=0, reference=None),
        SimpleNamespace(data_roots=None),
        print,
    )
    meter.measure_memory(supervisor.worker_id)
    assert (supervisor.get_progress().job_id, meter.peak_memory_bytes) == ("job-1", 0)


def test_a_container_limit_lowers_the_available_memory(tmp_path, monkeypatch):
    mock_cgroups(monkeypatch, tmp_path, "0::/", {"memory.max": "max"})
    assert memory.read_available_bytes() > 1 << 20
    (tmp_path / "memory.max").write_text("1048576\n")
    assert memory.read_available_bytes() == 1 << 20
