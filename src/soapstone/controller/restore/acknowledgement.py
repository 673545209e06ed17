"""Decides when a command on a job would survive a restore of the metadata."""

from soapstone.controller.coordinator import Coordinator
from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.restore.registry_mirror import RegistryMirror
from soapstone.protocol.lineage import get_version


class PendingCommand:
    """The changes that have been made through `writer` so far."""

    def __init__(
        self, coordinator: Coordinator, mirror: RegistryMirror, writer: RecordWriter
    ) -> None:
        self._coordinator = coordinator
        self._mirror = mirror
        self._writer = writer
        self._sequence = writer.desired.sequence
        self._version: int | None = None
        self._registry_sequence: int | None = None

    def is_durable(self, needs_two_hosts: bool = False) -> bool:
        """Return whether the metadata has the changes, and the stores a manifest or a deletion."""
        coordinator = self._coordinator
        record = self._writer.confirmed
        if record is None or record.sequence < self._sequence:
            return False
        if record.is_deleted:
            if self._registry_sequence is None:  # The tombstone may be a predecessor's.
                coordinator.restoration.deletions.record_tombstone(record)
                self._registry_sequence = coordinator.queue.registry.sequence
            return self._mirror.is_stored(self._registry_sequence, needs_two_hosts)
        if self._version is None and record.due_version is None:
            self._version = get_version(record.lineage)
        if (machine := coordinator.jobs.get(record.job_id)) is None:
            return not self._writer.desired.is_deleted  # A job is archived only once it is stored.
        return machine.replicas.manifests.copies.is_stored(self._version, needs_two_hosts)
