"""The measured memory of a node."""

import subprocess
import sys
from collections import Counter
from types import SimpleNamespace

from soapstone.node import memory
from soapstone.node.supervisor import Supervisor
from soapstone.spec.cluster import COPIED_PAGE_BYTES, DEFAULT_IDLE_MEMORY_BYTES
from tests.support.cgroups import mock_cgroups
from tests.support.local_clusters import start_cluster


def test_a_new_worker_does_not_report_the_peak_of_the_previous_one():
    meter = memory.MemoryMeter()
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


def measure_node(monkeypatch, worker_id, writers=()):
    """Return the figures of a meter in MiB, for processes that share most of the zygote's pages."""
    sizes = {
        "agent": {"Private_Dirty": 20, "RssAnon": 50, "Pss": 70},
        "zygote": {"RssAnon": 130, "RssFile": 90, "Pss": 99},
        "replayer": {"Private_Dirty": 10, "RssAnon": 135, "Pss": 60},
        "worker": {"RssAnon": 500, "RssFile": 20, "VmHWM": 530},
        "own": {"RssAnon": 60},
        "other": {"RssAnon": 200},
    }

    def read_sizes(name, file_name):
        return Counter({key: size << 20 for key, size in sizes[name].items()})

    monkeypatch.setattr(memory, "_read_sizes", read_sizes)
    meter = memory.MemoryMeter("agent", "zygote")
    meter.measure_memory(None)
    meter.list_writers = lambda: {name: name == "own" for name in writers}
    meter.set_replayers(["replayer"])
    meter.measure_memory(worker_id)
    figures = meter.unreclaimable_bytes, meter.peak_memory_bytes, meter.memory_bytes
    return [size - COPIED_PAGE_BYTES * bool(worker_id) >> 20 for size in figures]


def test_shared_pages_count_once_and_mapped_files_not_at_all(monkeypatch):
    assert measure_node(monkeypatch, None) == [160, 160, 160]
    assert measure_node(monkeypatch, "worker") == [530, 540, 530]


def test_a_jobs_peak_has_its_own_backup_writers_and_its_limit_has_none(monkeypatch):
    assert measure_node(monkeypatch, "worker", ["own", "other"]) == [530, 590, 790]


def test_a_cluster_file_assumes_the_idle_memory_of_a_real_node(tmp_path):
    with start_cluster(tmp_path) as cluster:
        for node in cluster.operator.get_cluster().nodes:
            assert 0.6 < node.idle_memory_bytes / DEFAULT_IDLE_MEMORY_BYTES <= 1


def test_threads_keep_no_heaps_of_their_own():
    program = """
import threading, psutil
from soapstone.node.memory import use_one_heap
use_one_heap()
lock, barrier = threading.Lock(), threading.Barrier(33)
def allocate():
    with lock:
        bytearray(b"x") * 100_000
    barrier.wait()
    barrier.wait()
start_bytes = psutil.Process().memory_info().rss
for _ in range(32):
    threading.Thread(target=allocate).start()
barrier.wait()
print(psutil.Process().memory_info().rss - start_bytes)
barrier.wait()
"""
    assert int(subprocess.check_output([sys.executable, "-c", program])) < 32 * 50_000
