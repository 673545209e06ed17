"""Reads one committed step from the nodes' stores, as a model or as a full-state backup."""

import contextlib
import filecmp
import functools
import shutil
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

import numpy as np
from numpy.typing import NDArray

from soapstone.client import Client, ClusterUnavailableError
from soapstone.data.tokenizer_files import Files, list_tokenizer_files
from soapstone.graph.graph import Chunk, Graph
from soapstone.jobs.backup import Manifest, write_backup
from soapstone.jobs.compare import list_changes
from soapstone.models.attachments import collect_tokenizer
from soapstone.models.build import build_graph
from soapstone.models.export import write_model
from soapstone.models.export_layout import (
    ANCESTORS_NAME,
    FILE_RECORD_NAME,
    has_weights,
    is_backup,
    list_export_entries,
)
from soapstone.optimizer.state import sum_digests
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.protection import (
    check_export_directory,
    check_initial_weights,
    may_replace_files,
)
from soapstone.protocol.api import PinnedState
from soapstone.spec.errors import InputError, SoapstoneError, warn_user
from soapstone.storage.client import StateReader
from soapstone.storage.errors import ChunksUnavailableError

RENEWAL_SECONDS = 60.0
UNAVAILABLE_TIMEOUT_SECONDS = 60.0
RETRY_SECONDS = 0.2
THREAD_COUNT = 6

_COMPARED_MODEL_NAME = ".compared-model"


def check_other_jobs(client: Client, job_id: str, directory: Path) -> None:
    """Refuse a `directory` with the initial weights of a job other than `job_id`.

    A finished job needs them too, for `verify` and `rebuild`.
    """
    is_affected = functools.cache(functools.partial(may_replace_files, directory))
    for status in client.list_jobs(limit=None) if has_weights(directory) else ():
        sources = status.initial_weight_directories
        if status.job_id != job_id and (sources is None or any(map(is_affected, sources))):
            try:
                job = client.get_job(status.job_id)
            except InputError:  # The job was deleted after the listing.
                continue
            check_initial_weights(directory, status.job_id, job)


def _is_same_export(old: Path, new: Path) -> bool:
    """Return whether both exports have equal files, apart from ancestors and the file record.

    A second submission of a job has other ancestors, and an export may have no file record.
    """
    names = {str(path.relative_to(new)) for path in new.rglob("*") if path.is_file()}
    names |= {path.name for path in list_export_entries(old, new) if path.is_file()}
    names -= {ANCESTORS_NAME, FILE_RECORD_NAME}
    equal_names, _, _ = filecmp.cmpfiles(old, new, names, shallow=False)
    return set(equal_names) == names


class _ThreadReader:
    """One thread's connections to the stores, for the pin that it last read."""

    def __init__(self) -> None:
        self._pinned: PinnedState | None = None
        self.scope = contextlib.ExitStack()

    def get_reader(self, pinned: PinnedState) -> StateReader:
        if pinned is not self._pinned:
            self.scope.close()
            self._reader = self.scope.enter_context(StateReader(pinned.location, pinned.credential))
            self._pinned = pinned
        return self._reader


class PinnedStep:
    """A context manager that keeps `step` of a job (None: the latest) stored and readable.

    The pin is renewed until the context ends, and expires by itself if this process is killed.
    `train_path` may be the job's directory of `train`.
    """

    def __init__(
        self, client: Client, job_id: str, step: int | None = None, train_path: Path | None = None
    ) -> None:
        self._client = client
        self._train_path = train_path
        self.job_id = job_id
        self.job = client.get_job(job_id)
        self._pin_name = f"export-{uuid.uuid4().hex[:12]}"
        self._chunk_digests: dict[int, str] = {}
        self._lock = threading.Lock()
        self._readers: dict[int, _ThreadReader] = defaultdict(_ThreadReader)
        self._failure: SoapstoneError | None = None
        self._is_closed = threading.Event()
        self._renewer = threading.Thread(target=self._renew_until_closed, daemon=True)
        self._renew_pin(step)
        self._warning = self._pinned.warning
        if self._warning is not None:
            warn_user(f"step {self.step} of job {job_id} is not known to be right: {self._warning}")

    def __enter__(self) -> Self:
        self._renewer.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_closed.set()
        self._renewer.join()
        for reader in self._readers.values():
            reader.scope.close()
        with contextlib.suppress(ClusterUnavailableError):
            self._client.unpin_step(self.job_id, self._pin_name)

    def write_model(self, directory: Path, dtype: str = "float32") -> None:
        """Write the weights as a Hugging Face model."""
        self._check_directory(directory, is_full_state=False)
        self._write_model(directory, dtype, self._collect_tokenizer(directory))

    def write_final_model(self, directory: OutputDirectory) -> None:
        """Write the locked `directory`'s model, unless another job starts from an equal one."""
        path = directory.model_path
        check_export_directory(path, self.job, is_full_state=False)
        try:
            check_other_jobs(self._client, self.job_id, path)
        except InputError:
            copy_path = directory.path / _COMPARED_MODEL_NAME
            try:
                self._write_model(copy_path, "float32", self._collect_tokenizer(path))
                if not _is_same_export(path, copy_path):
                    raise
            finally:
                shutil.rmtree(copy_path, ignore_errors=True)
        else:
            self._write_model(path, "float32", self._collect_tokenizer(path))

    def _write_model(self, directory: Path, dtype: str, tokenizer_files: Files) -> None:
        self._failure = None
        write_model(
            self.job,
            build_graph(self.job),
            self._read_part,
            directory,
            dtype,
            thread_count=THREAD_COUNT,
            tokenizer_files=tokenizer_files,
            ancestors=self._pinned.ancestors,
        )

    def load_weights(self, graph: Graph, targets: Mapping[int, NDArray[np.float32]]) -> None:
        """Fill the flat array of each chunk number of `graph` with the chunk's weights."""

        def load_chunk(number: int) -> None:
            targets[number][:] = self._read_part(graph.chunks[number]).reshape(-1)

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(load_chunk, targets))

    def write_backup(self, directory: Path) -> None:
        """Write the weights, the optimizer state and the job."""
        self._check_directory(directory, is_full_state=True)
        self.copy_state(directory)

    def copy_state(self, directory: Path) -> None:
        """Write a backup to the internal `directory`, without the checks for a user's path."""
        self._failure = None
        manifest = Manifest(
            self.step,
            self.digest,
            self.job,
            self._metrics.next_gradient_exponent,
            optimizer_scalars=self._metrics.optimizer_scalars,
            ancestors=self._pinned.ancestors,
        )
        graph = build_graph(self.job)
        files = self._collect_tokenizer(directory)
        write_backup(manifest, graph, self._read_part, directory, THREAD_COUNT, files)

    def _check_directory(self, directory: Path, is_full_state: bool) -> None:
        check_export_directory(directory, self.job, is_full_state)
        check_other_jobs(self._client, self.job_id, directory)

    def _collect_tokenizer(self, directory: Path) -> Files:
        candidates = [directory]
        if self._train_path is not None:
            candidates.append(OutputDirectory(self._train_path).model_path)
        earlier_exports = [str(path.absolute()) for path in candidates if self._is_own_export(path)]
        read_block = self._client.read_attachment_block
        files = collect_tokenizer(self.job, read_block, earlier_exports=earlier_exports)
        if self.job.model.tokenizer and not files and list_tokenizer_files(str(directory)):
            raise InputError(
                f"{directory} may hold the last copy of the job's tokenizer, which the export "
                "would remove; choose another directory"
            )
        return files

    def _is_own_export(self, path: Path) -> bool:
        """Return whether `path` is a backup, or the `model/` of a directory with the same job."""
        parent = OutputDirectory(path.parent)
        job = (
            parent.read_job()
            if path.absolute() == parent.model_path and parent.has_steps()
            else None
        )
        return is_backup(path) or (job is not None and not list_changes(job, self.job))

    def _renew_pin(self, step: int | None) -> None:
        pinned = self._client.pin_step(self.job_id, self._pin_name, step)
        self._pinned: PinnedState = pinned
        self.step = pinned.checkpoint.key.step
        self.ancestors = pinned.ancestors
        self.digest = pinned.checkpoint.row.digest
        self._metrics = pinned.checkpoint.row.metrics
        self._chunk_count = pinned.checkpoint.chunk_count

    def _renew_until_closed(self) -> None:
        while not self._is_closed.wait(RENEWAL_SECONDS):
            with self._lock, contextlib.suppress(SoapstoneError):  # The next read reports it.
                self._renew_pin(self.step)

    def _read_part(self, chunk: Chunk, part: str = "weights") -> NDArray[np.float32]:
        """Return `part` of `chunk`. Retries look up the holders, since recoveries move chunks."""
        deadline = time.monotonic() + UNAVAILABLE_TIMEOUT_SECONDS
        pinned = None
        while self._failure is None:
            with self._lock:
                if self._failure is None and self._pinned is pinned:
                    try:
                        self._renew_pin(self.step)
                    except SoapstoneError as error:
                        self._failure = error  # Otherwise each thread would wait for a timeout.
                pinned = self._pinned
                reader = self._readers[threading.get_ident()].get_reader(pinned)
            try:
                values = reader.read_part(chunk, part)
            except ChunksUnavailableError as error:
                if time.monotonic() > deadline:
                    self._failure = error  # The other threads fail too.
                time.sleep(RETRY_SECONDS)
            else:
                with self._lock:
                    self._record_digest(chunk, reader.digests[chunk.number])
                return values
        raise self._failure

    def _record_digest(self, chunk: Chunk, chunk_digest: str) -> None:
        """Record the digest of `chunk`, and check the state after the last one.

        Raise SoapstoneError if the state's digest is not the committed one, or if the step has
        become suspect during the export.
        """
        is_new = chunk.number not in self._chunk_digests
        self._chunk_digests[chunk.number] = chunk_digest
        if is_new and len(self._chunk_digests) == self._chunk_count:
            digest = sum_digests(self._chunk_digests.values())
            if digest != self.digest:
                raise SoapstoneError(
                    f"the stored chunks of step {self.step} of job {self.job_id} have digest "
                    f"{digest}, but {self.digest} was committed"
                )
            self._renew_pin(self.step)
            if self._warning is None and (warning := self._pinned.warning) is not None:
                raise SoapstoneError(f"job {self.job_id} needs an explicit --step, since {warning}")
