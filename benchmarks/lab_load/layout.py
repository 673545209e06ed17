"""The nodes and files of the benchmark, which every machine derives from the same `Layout`."""

import fcntl
from pathlib import Path

import msgspec

from soapstone.controller.metadata.store import MetadataStore
from soapstone.jobs.resolve import resolve_job
from tests.support.commands import write_job_file
from tests.support.ended_jobs import write_corpus, write_finished_jobs

USERS = tuple(f"user{index}" for index in range(40))
# The busiest three of the users cause 83% of the load.
USER_WEIGHTS = tuple(1600 // rank**2 for rank in range(1, len(USERS) + 1))
WEIGHTED_USERS = tuple(
    user for user, weight in zip(USERS, USER_WEIGHTS, strict=True) for _ in range(weight)
)
TIMEOUT_SECONDS = 1800


class Layout(msgspec.Struct, frozen=True):
    """The size of the lab. `directory` has the same path on every machine."""

    directory: str
    node_count: int
    rack_count: int
    file_count: int
    ended_count: int

    @property
    def data_root(self) -> Path:
        """The directory of all jobs' files."""
        return Path(self.directory, "data")

    @property
    def small_job_path(self) -> Path:
        """The job file with one token file."""
        return self.data_root / "small/job.toml"

    @property
    def corpus_job_path(self) -> Path:
        """The job file with `file_count` token files."""
        return self.data_root / "corpus/job.toml"

    def list_nodes(self, rack_index: int | None = None) -> list[str]:
        """Return the nodes of one rack, or all. Consecutive nodes are in different racks."""
        names = [f"n{index:03}" for index in range(self.node_count)]
        return names if rack_index is None else names[rack_index :: self.rack_count]

    def write_data(self) -> None:
        """Write the jobs' files, unless this machine has them."""
        with Path(self.directory, "data.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not self.data_root.exists():
                write_job_file(self.small_job_path.parent)
                write_corpus(self.corpus_job_path.parent, self.file_count)

    def write_ended_jobs(self, store: MetadataStore | None, local_nodes: list[str]) -> list[str]:
        """Write the ended jobs' records to `store`, and their copies on `local_nodes`."""
        return write_finished_jobs(
            store,
            [Path(self.directory, name) for name in self.list_nodes()],
            resolve_job(self.small_job_path, ()),
            self.ended_count,
            WEIGHTED_USERS,
            remote_names=set(self.list_nodes()) - set(local_nodes),
        )
