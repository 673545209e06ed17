"""Which cluster and which machine a joining node belongs to. All functions are pure."""

import hashlib
from collections.abc import Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from soapstone.protocol.identity import CLUSTER_FILE_NAME, hash_bytes
from soapstone.protocol.messages import Join, Refusal
from soapstone.protocol.registry import Registry
from soapstone.spec.cluster import Node

REGISTRY_SIGNATURE_BYTES = hashlib.sha256().digest_size


class _ClusterIds(msgspec.Struct, frozen=True):
    """The fields of a `Registry` that identify its cluster."""

    cluster_id: str | None = None
    merged_cluster_ids: tuple[str, ...] = ()


class _RegistryCopyIds(msgspec.Struct, frozen=True):
    registry: _ClusterIds


def is_foreign_directory(join: Join, registry: Registry, is_forgotten: bool) -> bool:
    """Return whether the directory of `join` belongs to another cluster than that of `registry`.

    One with another id and the same secret is this cluster's if the metadata may have been lost:
    while the id is provisional, or if the node `is_forgotten` by the metadata alone.
    """
    if not join.has_cluster_file or _get_directory_ids(join) & _get_cluster_ids(registry):
        return False
    may_be_lost = registry.cluster_id is None or registry.is_cluster_id_provisional or is_forgotten
    return join.has_other_secret or not may_be_lost


def build_foreign_refusal(join: Join) -> Refusal:
    """Return the answer to `join`, whose directory has jobs of another cluster."""
    secret = "another" if join.has_other_secret else "the same"
    reason = (
        f"its directory belongs to another cluster, with the id {join.cluster_id} and {secret} "
        "secret, and is not used. Restart the node with an empty directory; or, if the jobs in it "
        f"are this cluster's, without its file {CLUSTER_FILE_NAME}"
    )
    return Refusal(reason=reason, is_permanent=False, is_foreign=True)


def remove_foreign_files(join: Join) -> Join:
    """Return `join` as that of a new directory. Its own is another cluster's, and has no jobs."""
    cluster_id = hash_bytes(f"{join.cluster_id} {join.disk_id}".encode())[:16]
    return replace(
        join, cluster_id=cluster_id, has_cluster_file=False, has_other_secret=False, registry=None
    )


def adopt_cluster_ids(join: Join, registry: Registry) -> dict[str, Any]:
    """Return the fields of `registry` that change when the directory of `join` is accepted."""
    changes: dict[str, Any] = {}
    if registry.cluster_id is None and join.cluster_id is not None:
        changes = {"cluster_id": join.cluster_id, "is_cluster_id_provisional": True}
    if new_ids := _get_directory_ids(join) - _get_cluster_ids(replace(registry, **changes)):
        changes["merged_cluster_ids"] = (*registry.merged_cluster_ids, *sorted(new_ids))
    return changes


def _get_cluster_ids(registry: Registry | _ClusterIds) -> set[str]:
    return set(filter(None, (registry.cluster_id, *registry.merged_cluster_ids)))


def _get_directory_ids(join: Join) -> set[str]:
    """The registry's signature is not checked, because the operator's token may have changed."""
    ids = {join.cluster_id} if join.has_cluster_file and join.cluster_id else set()
    if join.has_other_secret:
        return ids
    try:
        content = (join.registry or b"")[:-REGISTRY_SIGNATURE_BYTES]
        copy = msgspec.msgpack.decode(content, type=_RegistryCopyIds)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return ids
    return ids | _get_cluster_ids(copy.registry)


def unify_hosts(join: Join, joins: Iterable[Join]) -> list[Node]:
    """Return new profiles for the containers among `joins` that share the kernel of `join`.

    They take the host of a node that runs on that kernel outside any container.
    """
    siblings = [item for item in joins if item.boot_id == join.boot_id] if join.boot_id else []
    hosts = [item.node.host for item in sorted(siblings, key=lambda item: item.is_container)]
    containers = [item.node for item in siblings if item.is_container]
    return [replace(node, host=hosts[0]) for node in containers if node.host != hosts[0]]
