"""Copies the deletions that the registry no longer has to the logs of several hosts."""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from soapstone.controller.restore.deletions import build_deletion
from soapstone.controller.restore.manifest_publisher import MANIFEST_COPY_COUNT
from soapstone.controller.restore.stored_copies import StoredCopies
from soapstone.protocol.archive import parse_submission_time
from soapstone.protocol.messages import DeletionsStored, StoreDeletions
from soapstone.protocol.registry import Deletion

if TYPE_CHECKING:
    from soapstone.controller.coordinator import Coordinator

DELETIONS_PER_MESSAGE = 20_000
_COMPLETE_VERSION = 1


class DeletionPublisher:
    """Sends all tombstones once in a holder's session. Later ones reach it with the registry."""

    def __init__(self, coordinator: "Coordinator") -> None:
        self._coordinator = coordinator
        self._copies = StoredCopies(
            coordinator.environment, coordinator.membership, coordinator.timeouts
        )
        self._unsent: dict[str, list[Deletion]] = {}
        self._membership_version: int | None = None
        self._is_registry_checked = False

    @property
    def lacks_copies(self) -> bool:
        """Whether a drain should wait for another host to store all deletions."""
        is_needed = self._coordinator.restoration.deletions.is_truncated
        return is_needed and self._copies.lacks_copies(_COMPLETE_VERSION)

    def advance(self) -> None:
        """Begin the copies to further hosts, once the metadata has every tombstone."""
        coordinator = self._coordinator
        restoration, membership = coordinator.restoration, coordinator.membership
        for name in self._copies.pop_due_retries():
            self.forget_node(name)
        if not self._is_registry_checked:
            self._register_earlier_deletions()
        if self._membership_version == membership.version or not restoration.deletions.is_truncated:
            return
        if not self._has_all_tombstones():
            return
        self._membership_version = membership.version
        candidates = [item for item in self._copies.list_candidates() if item.is_reliable_holder]
        names_by_host: dict[str, str] = {}
        for member in sorted(candidates, key=lambda item: item.node.name not in self._unsent):
            names_by_host.setdefault(member.node.host, member.node.name)
        for name in list(names_by_host.values())[:MANIFEST_COPY_COUNT]:
            if name not in self._unsent:
                self._unsent[name] = self._list_deletions()
                self._send_page(name)

    def handle_answer(self, name: str, answer: DeletionsStored) -> None:
        """Continue the copy to node `name`, or replace that node if its write has failed."""
        if name not in self._unsent:
            return
        if not answer.is_durable:
            self.forget_node(name)
            self._copies.record_answer(name, _COMPLETE_VERSION, is_durable=False)
        elif self._unsent[name]:
            self._send_page(name)
        else:
            self._copies.record_answer(name, _COMPLETE_VERSION, is_durable=True)

    def forget_node(self, name: str) -> None:
        """Stop counting the log of node `name`, which may miss deletions from now on."""
        self._copies.forget_node(name)
        self._unsent.pop(name, None)
        self._membership_version = None

    def _has_all_tombstones(self) -> bool:
        coordinator = self._coordinator
        return coordinator.archive.index.is_complete and coordinator.restoration.is_complete

    def _register_earlier_deletions(self) -> None:
        """Add the tombstones that no registry has had, such as those of the first release."""
        coordinator = self._coordinator
        deletions = coordinator.restoration.deletions
        self._is_registry_checked = self._has_all_tombstones()
        if self._is_registry_checked and not deletions.is_truncated:
            now = coordinator.environment.get_unix_time()
            deletions.adopt_deletions(
                replace(item, deleted_at=now)
                for item in self._list_deletions()
                if not item.deleted_at and item.job_id not in coordinator.deleting
            )

    def _send_page(self, name: str) -> None:
        unsent = self._unsent[name]
        page, self._unsent[name] = unsent[:DELETIONS_PER_MESSAGE], unsent[DELETIONS_PER_MESSAGE:]
        self._coordinator.environment.send([name], StoreDeletions(deletions=tuple(page)))

    def _list_deletions(self) -> list[Deletion]:
        """Only the registry has the time of a deletion, without which no command outranks it."""
        coordinator = self._coordinator
        records = filter(None, (writer.confirmed for writer in coordinator.deleted.values()))
        entries = coordinator.archive.index.entries.values()
        deletions = [
            *(build_deletion(0.0, r.submitted_at, r) for r in records if r.is_deleted),
            *(
                build_deletion(0.0, parse_submission_time(entry.sort_key), entry)
                for entry in entries
                if entry.state is None
            ),
        ]
        recent = {item.key: item for item in coordinator.queue.registry.deleted_jobs}
        return [recent.get(item.key, item) for item in deletions]
