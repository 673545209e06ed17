"""The choice of the durable format, and its costs."""

import pytest
from msgspec.structs import replace

from soapstone.planner.cost.durability import (
    get_disk_bytes_per_element,
    get_written_bytes_per_element,
)
from soapstone.planner.planning import adapt_plan, check_fit, plan_job
from soapstone.planner.problem import Problem
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.planning import GIB, describe_cluster, describe_job

TINY_DISK_BYTES = 600 * 10**6  # Full state needs 563 MB.


@pytest.mark.parametrize(("interval", "written", "disk"), [(1, 12, 48), (4, 6, 60), (8, 5, 76)])
def test_bytes_per_element(interval, written, disk):
    assert get_written_bytes_per_element(describe_job(), interval) == written
    assert get_disk_bytes_per_element(describe_job(), interval) == disk


@pytest.mark.parametrize(
    ("job_options", "node_options", "expected_interval"),
    [
        pytest.param({"batch_size": 512}, {}, 1, id="long steps"),
        pytest.param({"batch_size": 80}, {}, 1, id="shorter steps"),
        pytest.param({"batch_size": 8}, {}, 1, id="short steps"),
        pytest.param({"batch_size": 8}, {"disk_bytes": GIB}, 4, id="small disks"),
        pytest.param({"batch_size": 8}, {"disk_bytes": 700 * 10**6}, 3, id="smaller disks"),
        pytest.param(
            {"batch_size": 8}, {"disk_bytes": [TINY_DISK_BYTES, 99 * GIB]}, 1, id="one tiny disk"
        ),
        pytest.param({"batch_size": 512}, {"disk_write_mb_s": 4.0}, 1, id="slow disks"),
        pytest.param({"batch_size": 512}, {"network_gbit_s": 0.016}, 4, id="slow links"),
        pytest.param({"batch_size": 512}, {"network_cpu_seconds_per_gb": 6.0}, 8, id="tunnels"),
        pytest.param(
            {"batch_size": 512, "last_step": 10**6}, {"disk_bytes": 200 * GIB}, 4, id="wear"
        ),
        pytest.param({"hidden_size": 64, "batch_size": 8}, {}, 1, id="tiny state"),
        pytest.param({"checkpoint": Checkpoint(snapshot_every=3)}, {}, 3, id="set by the job"),
    ],
)
def test_chosen_interval(job_options, node_options, expected_interval):
    problem = Problem(describe_job(**job_options), describe_cluster(2, **node_options))
    assert problem.snapshot_interval == expected_interval


def test_the_log_leaves_space_for_the_first_step_after_the_loss_of_a_node():
    job = describe_job(batch_size=8)
    owned_count = Problem(job, describe_cluster(4)).graph.parameter_count // 4
    # Three nodes each write 32 bytes for every parameter that they owned, beside 36 with K = 4.
    clusters = (describe_cluster(4, disk_bytes=size * owned_count) for size in (66, 69))
    assert [Problem(job, cluster).snapshot_interval for cluster in clusters] == [3, 4]


def test_an_interval_that_the_job_sets_must_fit_the_disks():
    job = describe_job()
    cluster = describe_cluster(2, disk_bytes=TINY_DISK_BYTES)
    check_fit(job, cluster)
    with pytest.raises(InputError, match="of disk"):
        check_fit(replace(job, checkpoint=Checkpoint(snapshot_every=8)), cluster)


def test_a_plan_keeps_its_interval_unless_the_job_sets_one():
    job = describe_job()
    cluster = describe_cluster(2)
    plan = replace(plan_job(job, cluster, "data"), snapshot_interval=6)
    assert adapt_plan(job, cluster, plan).snapshot_interval == 6
    forced_job = replace(job, checkpoint=Checkpoint(snapshot_every=1))
    assert adapt_plan(forced_job, cluster, plan).snapshot_interval == 1
    with pytest.raises(InputError, match=r"the given plan does not fit.* of disk"):
        adapt_plan(job, describe_cluster(2, disk_bytes=TINY_DISK_BYTES), plan)


def test_the_redo_log_and_its_replay_lengthen_a_step_that_the_disk_bounds():
    """With K = 4, two holders write 6 bytes of each parameter, and one of them reads 15."""
    cluster = describe_cluster(2, disk_write_mb_s=10.0)
    full, logged = (
        plan_job(describe_job(checkpoint=Checkpoint(snapshot_every=interval)), cluster, "data")
        for interval in (1, 4)
    )
    assert logged.predicted.step_seconds == pytest.approx(
        full.predicted.step_seconds * 27 / 24, rel=0.05
    )
