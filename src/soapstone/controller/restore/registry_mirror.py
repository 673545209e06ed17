"""Keeps a copy of the registry on every node, so that no rollback undoes an operator's command."""

import hmac

import msgspec
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from soapstone.controller.coordinator import Coordinator
from soapstone.controller.node_identity import REGISTRY_SIGNATURE_BYTES
from soapstone.controller.restore.stored_copies import StoredCopies
from soapstone.protocol.messages import Join, RegistryStored, StoreRegistry
from soapstone.protocol.registry import Registry
from soapstone.protocol.registry_versions import merge_registries, merge_usages

USAGE_COPY_COUNT = 3
MIN_FREE_BYTES = 32 << 10  # For a registry, or for a small job's record and manifest.


class RegistryCopy(msgspec.Struct, frozen=True):
    """The `registry`, and the host of every node that has joined."""

    registry: Registry
    node_hosts: dict[str, str]


class RegistryMirror:
    """The copy is signed with the `operator_token`, which nodes lack, so no node can add a user.

    A change of the usage figures alone is sent to `USAGE_COPY_COUNT` hosts, and is not awaited.
    A drain sends them to all nodes, and waits for two of the remaining hosts.
    """

    def __init__(self, coordinator: Coordinator, operator_token: str) -> None:
        self._coordinator = coordinator
        self._key = operator_token.encode()
        self._durable_registry = coordinator.queue.registry
        self._node_hosts = coordinator.restoration.get_node_hosts()
        self._adopted_sequence = 0
        self._membership_version: int | None = None
        self._settings = _remove_usage(RegistryCopy(self._durable_registry, self._node_hosts))
        self._signed_sequence = self._durable_registry.sequence
        self._outdated_names: set[str] = set()
        self._intact_names: set[str] = set()  # The nodes that have a copy with a valid signature.
        self._copies = StoredCopies(
            coordinator.environment, coordinator.membership, coordinator.timeouts
        )
        coordinator.restoration.registry_mirror = self

    def lacks_copies(self) -> bool:
        """Return whether a drain should wait for another host to store the registry."""
        if self._settings.registry.drained_nodes != self._coordinator.queue.registry.drained_nodes:
            return True
        target_names = (
            self._intact_names if self._coordinator.restoration.is_awaiting_nodes else None
        )
        return self._copies.lacks_copies(self._signed_sequence, target_names)

    def is_stored(self, sequence: int, needs_two_hosts: bool = False) -> bool:
        """Return whether the changes up to `sequence` would survive a restore of the metadata.

        While nodes are awaited, only members with a valid copy can store a new one.
        """
        durable_sequence = self._durable_registry.sequence
        is_unsigned = self._signed_sequence < sequence and durable_sequence < self._adopted_sequence
        if durable_sequence < sequence or is_unsigned:
            return False
        version = min(sequence, self._signed_sequence)
        if self._copies.is_stored(version, needs_two_hosts):
            return True
        if needs_two_hosts or not self._coordinator.restoration.is_awaiting_nodes:
            return False
        pending_names = self._intact_names.difference(self._copies.list_holders(version))
        return pending_names.isdisjoint(item.node.name for item in self._copies.list_candidates())

    def list_unwritable_nodes(self) -> list[str]:
        """Return the otherwise healthy members whose disk is full or has refused a copy."""
        able_names = {
            member.node.name
            for member in self._copies.list_candidates()
            if member.heartbeat.free_disk_bytes
            >= min(MIN_FREE_BYTES, member.heartbeat.total_disk_bytes)
        }
        names = (member.node.name for member in self._coordinator.membership.list_writable())
        return [name for name in names if name not in able_names]

    def handle_answer(self, name: str, answer: RegistryStored) -> None:
        """Count the `answer` of node `name`."""
        self._copies.record_answer(name, answer.sequence, answer.is_durable)
        if answer.is_durable:
            self._intact_names.add(name)
        else:
            self._coordinator.restoration.deletion_publisher.forget_node(name)

    def advance(self) -> None:
        """Tell all nodes of new ones, before these get a job.

        While nodes are awaited, a successor would take a new node for a wiped one.
        """
        membership, restoration = self._coordinator.membership, self._coordinator.restoration
        is_due = membership.version != self._membership_version and membership.have_joins_settled()
        if is_due and not restoration.is_awaiting_nodes:
            self._membership_version = membership.version
            self._node_hosts = restoration.get_node_hosts()
            self.publish_registry(self._durable_registry)
        self._outdated_names.update(self._copies.pop_due_retries())
        self._send_copies()

    def publish_registry(self, registry: Registry) -> None:
        """Send `registry`, which is durable, to all nodes if their copy has changed."""
        if registry.usages != self._durable_registry.usages:
            self._outdated_names.update(self._select_usage_holders())
        self._durable_registry = registry
        if registry.sequence < self._adopted_sequence:
            return  # A node has the only durable copy of a change.
        if (settings := _remove_usage(RegistryCopy(registry, self._node_hosts))) != self._settings:
            self._settings, self._signed_sequence = settings, registry.sequence
            self._outdated_names.update(self._coordinator.membership.members)
        self._send_copies()

    def handle_join(self, join: Join) -> None:
        """Adopt the changes that only the node of `join` knows, or else bring it up to date."""
        self._copies.forget_node(join.node.name)
        self._intact_names.discard(join.node.name)
        content = (join.registry or b"")[:-REGISTRY_SIGNATURE_BYTES]
        if hmac.compare_digest(self._append_signature(content), join.registry or b""):
            copy = decode(content, type=RegistryCopy)
            self._intact_names.add(join.node.name)
            previous = self._coordinator.queue.registry
            if not (is_current := _remove_usage(copy) == self._settings):
                self._merge_copy(join.node.name, copy)
            self._merge_usage(previous, copy.registry)
            if is_current:
                self._copies.record_answer(join.node.name, self._signed_sequence, is_durable=True)
                return
        self._outdated_names.add(join.node.name)
        self._send_copies()

    def _send_copies(self) -> None:
        """While nodes are awaited, an empty disk must stay empty, so that a successor sees it."""
        coordinator = self._coordinator
        is_durable = self._durable_registry.sequence >= self._adopted_sequence
        names = self._outdated_names
        if coordinator.restoration.is_awaiting_nodes:
            names = names & self._intact_names
        if names and is_durable:
            message = StoreRegistry(
                registry=self._sign_copy(),
                sequence=self._signed_sequence,
                deletions=self._durable_registry.deleted_jobs,
            )
            coordinator.environment.send(sorted(names), message)
            self._outdated_names = self._outdated_names - names

    def _merge_copy(self, name: str, copy: RegistryCopy) -> None:
        coordinator = self._coordinator
        sequence = coordinator.queue.registry.sequence
        if changes := merge_registries(coordinator.queue.registry, copy.registry):
            coordinator.queue.update_registry(**changes)
        coordinator.restoration.deletions.adopt_deletions(copy.registry.deleted_jobs)
        if coordinator.queue.registry.sequence > sequence:
            self._adopted_sequence = coordinator.queue.registry.sequence
            coordinator.restoration.evidence.reporting_nodes.add(name)
        coordinator.restoration.add_reported_hosts(copy.node_hosts)
        if not copy.node_hosts.keys() <= self._node_hosts.keys():
            self._node_hosts = copy.node_hosts | self._node_hosts
            self.publish_registry(self._durable_registry)

    def _merge_usage(self, previous: Registry, copy: Registry) -> None:
        """`previous` is the registry from before the accounts of `copy` were merged."""
        queue = self._coordinator.queue
        scheduler = queue.scheduler
        own = replace(previous, usages=scheduler.usages, charged_at=scheduler.charged_at)
        if (merged := merge_usages(queue.registry, own, copy)) is not None:
            scheduler.usages, scheduler.charged_at = merged
            queue.update_registry()
            self._adopted_sequence = queue.registry.sequence

    def _select_usage_holders(self) -> list[str]:
        candidates = sorted(
            self._copies.list_candidates(), key=lambda item: (item.is_draining, item.node.name)
        )
        names_by_host: dict[str, str] = {}
        for member in candidates:
            names_by_host.setdefault(member.node.host, member.node.name)
        return list(names_by_host.values())[:USAGE_COPY_COUNT]

    def _sign_copy(self) -> bytes:
        registry = replace(self._durable_registry, sequence=0, refused_submissions={})
        copy = RegistryCopy(registry, self._settings.node_hosts)
        return self._append_signature(encode(copy, order="deterministic"))

    def _append_signature(self, content: bytes) -> bytes:
        return content + hmac.digest(self._key, b"registry " + content, "sha256")


def _remove_usage(copy: RegistryCopy) -> RegistryCopy:
    registry = replace(
        copy.registry, sequence=0, usages={}, charged_at=None, refused_submissions={}
    )
    return replace(copy, registry=registry)
