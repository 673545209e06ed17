"""Measures the bytes of etcd that an ended job takes, before and after it is archived.

Run it as `python -m benchmarks.archive_size`.
"""

import argparse
import dataclasses
import random
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from msgspec.structs import replace

from soapstone.controller.archive.archiver import RESIDENT_JOB_COUNT
from soapstone.controller.environment import RecordWrite
from soapstone.controller.job.plans import build_offer
from soapstone.controller.job.stored_plan import StoredPlan
from soapstone.controller.metadata.compaction import compact_next_job
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.history import pack_block, read_rows
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.options import ETCD_QUOTA_BYTES
from soapstone.controller.planning.planner_process import outline_plan
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.spec.job import Job
from tests.support.controllers import ControllerProcess
from tests.support.ended_jobs import write_corpus, write_finished_jobs
from tests.support.engines import build_cluster
from tests.support.etcd import EtcdCluster
from tests.support.history import generate_row, store_rows
from tests.support.simulation.training import build_job

JOBS_PER_YEAR = 12_600
MEAN_STEP_COUNT = 650
PLAN_NODE_COUNT = 16


def measure_used_bytes(store: EtcdStore) -> float:
    """Return the size of etcd's file, without old revisions and free pages."""
    for _ in range(3):
        store.compact()
        time.sleep(1)
    (member,) = store.members
    member.post_request("/maintenance/defragment", {})
    return int(member.post_request("/maintenance/status", {})["dbSize"])


def count_rows(store: EtcdStore, job_ids: list[str]) -> int:
    """Return the number of history rows of `job_ids`."""
    return sum(len(read_rows(store, job_id, 0, 2 * MEAN_STEP_COUNT)) for job_id in job_ids)


def add_plans_and_histories(store: EtcdStore, job: Job) -> None:
    """Give every stored job a plan, and a history that is packed as it is while a job runs."""
    cluster = build_cluster(PLAN_NODE_COUNT)
    outline = outline_plan(job, plan_job(job, cluster, "search", 0, None))
    metadata = Metadata(store)
    term = metadata.read_term()
    generator = random.Random(0)
    for record, _ in metadata.load_jobs():
        plan = compress_value(StoredPlan(outline, "", build_offer(cluster), False))
        planned = replace(record, plan_id=hash_bytes(plan))
        write = RecordWrite(expected=record, record=planned, blobs={hash_bytes(plan): plan})
        metadata.write_record(term, write)
        first_step = 1 + 100 * generator.randrange(job.last_step // 100 + 1)
        rows = list(map(generate_row, range(first_step, job.last_step + 1)))
        store_rows(store, record.job_id, rows)
        while pack_block(store, record.job_id, job.last_step):
            pass


def main() -> None:
    """Print the bytes of one job, and of a year's jobs."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=10_000)
    parser.add_argument("--jobs", type=int, default=300)
    options = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        job = resolve_job(write_corpus(directory / "data", options.files), ())
        job = replace(job, last_step=2 * MEAN_STEP_COUNT - 50)
        etcd = stack.enter_context(
            EtcdCluster(directory, 1, arguments=[f"--quota-backend-bytes={ETCD_QUOTA_BYTES}"])
        )
        store = stack.enter_context(
            closing(EtcdStore(dataclasses.replace(etcd.options, timeout_seconds=60)))
        )
        controller = ControllerProcess(directory / "controller", etcd=etcd.options)
        with controller:
            controller.client.list_jobs()
        empty_bytes = measure_used_bytes(store)
        job_ids = write_finished_jobs(store, (), job, options.jobs)
        add_plans_and_histories(store, job)
        row_count = count_rows(store, job_ids)
        unarchived_bytes = (measure_used_bytes(store) - empty_bytes) / options.jobs
        newer_job = build_job(job.last_step + 1)  # These small jobs stay out of the archive.
        write_finished_jobs(store, (), newer_job, RESIDENT_JOB_COUNT, name="newer")
        with controller:
            while len(store.read_range("jobs/", "", options.jobs)) > RESIDENT_JOB_COUNT:
                time.sleep(1)
        term = Metadata(store).read_term()
        while compact_next_job(store, term):
            pass
        used_bytes = measure_used_bytes(store) - empty_bytes
        assert count_rows(store, job_ids) == row_count
    print(f"{row_count / options.jobs:.0f} steps a job")
    for title, size in [
        ("unarchived", unarchived_bytes),
        ("archived", used_bytes / options.jobs),
    ]:
        print(f"{title}: {size / 1e3:.1f} kB a job, {JOBS_PER_YEAR * size / 1e9:.2f} GB a year")


if __name__ == "__main__":
    main()
