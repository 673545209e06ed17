"""Decides whether metadata of an earlier version may be migrated. It writes nothing.

Earlier releases completed restored metadata from partial copies on the nodes. This one cannot, and
deletes those copies, so it first makes sure that they have nothing that the metadata lacks.
"""

from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress

import msgspec

from soapstone.controller.metadata.checksummed_store import ChecksummedStore, KeyRange, select_key
from soapstone.controller.metadata.checksums import correct_entry
from soapstone.controller.metadata.store import get_prefix_end
from soapstone.controller.nodes.membership import abbreviate_list
from soapstone.controller.upgrade.legacy_values import LegacyRecord, LegacyRegistry, decode_value
from soapstone.protocol.witness import WitnessHello
from soapstone.spec.cluster import Node

PAGE_SIZE = 256
_SIGNATURE_BYTES = 32
# Values of the key `restored` that no ordinary restart has caused.
_RESTORE_CAUSES = (b"NEW_CLUSTER", b"CORRUPTION", b"ROLLBACK")


class _RegistryCopy(msgspec.Struct, frozen=True):
    registry: LegacyRegistry


class _LegacyReader:
    """Reads values with and, in version 1, without checksums."""

    def __init__(self, store: ChecksummedStore) -> None:
        self._store = store
        stored = dict(store.read_stored([select_key("version")])[0]).get("version", b"")
        entry = correct_entry(b"version", stored)
        self.version = entry[1] if entry else stored

    def iterate_values(self, prefix: str) -> Iterator[bytes]:
        """Yield the intact values of all keys with `prefix`."""
        key_range = KeyRange(prefix, get_prefix_end(prefix), PAGE_SIZE)
        while page := self._store.read_stored([key_range])[0]:
            for key, stored in page:
                if self.version == b"1":
                    yield stored
                elif (entry := correct_entry(key.encode(), stored)) is not None:
                    yield entry[1]
            key_range = key_range._replace(start=page[-1][0] + "\x01")


def explain_upgrade_wait(
    store: ChecksummedStore,
    hellos: Mapping[str, WitnessHello],
    max_node_count: int | None = None,
    drained_names: Collection[str] = (),
) -> str | None:
    """Return why `upgrade_store` must not be called yet, or None.

    `hellos` are those of the connected nodes, of which an embedded cluster has `max_node_count`.
    The operator has given up `drained_names` during the wait.
    """
    reader = _LegacyReader(store)
    if reader.version not in (b"1", b"2", b"3"):
        return None
    stored = next(reader.iterate_values("registry"), None)
    registry = decode_value(stored, LegacyRegistry) if stored else LegacyRegistry()
    nodes = [decode_value(value, Node) for value in reader.iterate_values("nodes/")]
    exempt_names = {*hellos, *registry.drained_nodes, *drained_names}
    absent = [node for node in nodes if node.name not in exempt_names]
    has_all_nodes = max_node_count is not None and len(hellos) >= max_node_count
    min_host_count = 2 if hellos and max_node_count is None else 1
    if len({node.host for node in absent}) >= min_host_count and not has_all_nodes:
        return (
            f"the metadata has version {reader.version.decode()}, and is upgraded once all hosts "
            "but one have connected with this release; start or `drain` "
            + abbreviate_list([node.name for node in absent])
        )
    known_names = {node.name for node in nodes}
    # A known node with another secret is this cluster's, whose secret has been replaced.
    own = [
        item for item in hellos.values() if item.name in known_names or not item.has_other_secret
    ]
    if (evidence := _find_unfinished_restore(reader, registry, own)) is None:
        return None
    return (
        f"the metadata is not upgraded, because {evidence}. Nothing was changed: run the previous "
        "release until it has finished that restore, and then upgrade"
    )


def _find_unfinished_restore(
    reader: _LegacyReader, registry: LegacyRegistry, hellos: list[WitnessHello]
) -> str | None:
    """Return what shows that the nodes know more than the metadata, or None."""
    if any(value.startswith(_RESTORE_CAUSES) for value in reader.iterate_values("restored")):
        return "it was restored, and has not been compared with all nodes"
    records = {}
    for prefix in ("jobs/", "archive/jobs/"):
        for value in reader.iterate_values(prefix):
            record = decode_value(value, LegacyRecord)
            if not record.is_deleted and (record.missing_rows or record.has_unchecked_pins):
                return f"the history of job {record.job_id} is still being read from the nodes"
            records[record.job_id] = (record.is_deleted, record.step, record.lineage)
    for hello in hellos:
        if _has_later_registry(hello, registry):
            return f"node {hello.name} has a later account, drain or deletion"
        for job_id, (step, version) in (hello.legacy_jobs or {}).items():
            if job_id not in records:
                if version is not None:
                    return f"node {hello.name} has job {job_id}, which it lacks"
                continue
            is_deleted, own_step, lineage = records[job_id]
            is_known = not version or any(first <= version <= last for first, last in lineage)
            if not is_deleted and (step > own_step or not is_known):
                return f"node {hello.name} has a later step or command of job {job_id}"
    return None


def _has_later_registry(hello: WitnessHello, own: LegacyRegistry) -> bool:
    """Return whether the node of `hello` has a newer copy of the registry than `own`.

    The signature is not checked, because nothing is adopted from the copy.
    """
    with suppress(msgspec.DecodeError):
        content = (hello.legacy_registry or b"")[:-_SIGNATURE_BYTES]
        copy = msgspec.msgpack.decode(content, type=_RegistryCopy).registry
        pairs = zip(_list_last_changes(copy), _list_last_changes(own), strict=True)
        return any(copied > stored for copied, stored in pairs)
    return False


def _list_last_changes(registry: LegacyRegistry) -> list[float]:
    times = (
        registry.account_versions.values(),
        registry.setting_versions.values(),
        [item.deleted_at for item in registry.deleted_jobs],
    )
    return [max(values, default=0) for values in times]
