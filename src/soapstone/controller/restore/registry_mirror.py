"""Keeps a copy of the registry on every node, so that no rollback undoes an operator's command."""

import hashlib
import hmac

import msgspec
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from soapstone.controller.coordinator import Coordinator
from soapstone.controller.restore.stored_copies import StoredCopies
from soapstone.protocol.messages import Join, RegistryStored, StoreRegistry
from soapstone.protocol.registry import Registry
from soapstone.protocol.registry_versions import merge_registries

_SIGNATURE_BYTES = hashlib.sha256().digest_size


class RegistryCopy(msgspec.Struct, frozen=True):
    """The `registry` without its usage figures, and the host of every node that has joined."""

    registry: Registry
    node_hosts: dict[str, str]


class RegistryMirror:
    """The copy is signed with the `operator_token`, which nodes lack, so no node can add a user."""

    def __init__(self, coordinator: Coordinator, operator_token: str) -> None:
        self._coordinator = coordinator
        self._key = operator_token.encode()
        self._durable_registry = coordinator.queue.registry
        self._node_hosts = coordinator.restoration.get_node_hosts()
        self._adopted_sequence = 0
        self._membership_version: int | None = None
        self._signed = self._sign_copy(self._durable_registry)
        self._signed_sequence = self._durable_registry.sequence
        self._outdated_names: set[str] = set()
        self._copies = StoredCopies(
            coordinator.environment, coordinator.membership, coordinator.timeouts
        )

    def is_stored(self, sequence: int) -> bool:
        """Return whether the changes up to `sequence` would survive a restore of the metadata.

        While nodes are awaited only `drain` works, and the next restore would void it anyway.
        """
        if self._durable_registry.sequence < sequence:
            return False
        is_awaiting = self._coordinator.restoration.is_awaiting_nodes
        return is_awaiting or self._copies.is_stored(min(sequence, self._signed_sequence))

    def handle_answer(self, name: str, answer: RegistryStored) -> None:
        """Count the `answer` of node `name`."""
        self._copies.record_answer(name, answer.sequence, answer.is_durable)

    def advance(self) -> None:
        """Tell all nodes of new ones, before these get a job."""
        membership = self._coordinator.membership
        if membership.version != self._membership_version and membership.have_joins_settled():
            self._membership_version = membership.version
            self._node_hosts = self._coordinator.restoration.get_node_hosts()
            self.publish_registry(self._durable_registry)
        self._outdated_names.update(self._copies.pop_due_retries())
        self._send_copies()

    def publish_registry(self, registry: Registry) -> None:
        """Send `registry`, which is durable, to all nodes if their copy has changed."""
        self._durable_registry = registry
        if registry.sequence < self._adopted_sequence:
            return  # A node has the only durable copy of a change.
        if (signed := self._sign_copy(registry)) != self._signed:
            self._signed, self._signed_sequence = signed, registry.sequence
            self._outdated_names.update(self._coordinator.membership.members)
        self._send_copies()

    def handle_join(self, join: Join) -> None:
        """Adopt the changes that only the node of `join` knows, or else bring it up to date."""
        self._copies.forget_node(join.node.name)
        if join.registry == self._signed:
            self._copies.record_answer(join.node.name, self._signed_sequence, is_durable=True)
            return
        content = (join.registry or b"")[:-_SIGNATURE_BYTES]
        if hmac.compare_digest(self._append_signature(content), join.registry or b""):
            self._merge_copy(join.node.name, decode(content, type=RegistryCopy))
        self._outdated_names.add(join.node.name)
        self._send_copies()

    def _send_copies(self) -> None:
        """While nodes are awaited, an empty disk must stay empty, so that a successor sees it."""
        coordinator = self._coordinator
        is_durable = self._durable_registry.sequence >= self._adopted_sequence
        if self._outdated_names and is_durable and not coordinator.restoration.is_awaiting_nodes:
            message = StoreRegistry(
                registry=self._signed,
                sequence=self._signed_sequence,
                deletions=self._durable_registry.deleted_jobs,
            )
            coordinator.environment.send(sorted(self._outdated_names), message)
            self._outdated_names.clear()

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

    def _sign_copy(self, registry: Registry) -> bytes:
        settings = replace(registry, sequence=0, usages={}, charged_at=None)
        copy = RegistryCopy(settings, self._node_hosts)
        return self._append_signature(encode(copy, order="deterministic"))

    def _append_signature(self, content: bytes) -> bytes:
        return content + hmac.digest(self._key, b"registry " + content, "sha256")
