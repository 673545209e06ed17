"""Which cluster and which machine a joining node belongs to. All functions are pure."""

from collections.abc import Iterable

from msgspec.structs import replace

from soapstone.protocol.identity import CLUSTER_FILE_NAME, hash_bytes
from soapstone.protocol.messages import Join, Refusal
from soapstone.protocol.registry import Registry
from soapstone.spec.cluster import Node


def is_foreign_directory(join: Join, registry: Registry) -> bool:
    """Return whether the directory of `join` belongs to another cluster than that of `registry`."""
    if not join.has_cluster_file:
        return False
    if registry.cluster_id is None:
        return join.has_other_secret
    is_known = join.cluster_id in (registry.cluster_id, *registry.merged_cluster_ids)
    return not is_known and (join.has_other_secret or not registry.has_lost_cluster_id)


def derive_identity_changes(join: Join, registry: Registry) -> dict[str, object]:
    """Return the changes of `registry` by which the cluster takes its id from the accepted `join`.

    After an accepted loss of all metadata, the id of a new directory yields to that of an old one.
    """
    if registry.cluster_id is None and join.cluster_id is not None:
        is_lost = bool(registry.timelines) and not join.has_cluster_file
        return {"cluster_id": join.cluster_id, "has_lost_cluster_id": is_lost}
    has_other_id = join.has_cluster_file and join.cluster_id != registry.cluster_id
    if registry.has_lost_cluster_id and has_other_id:
        return {
            "cluster_id": join.cluster_id,
            "merged_cluster_ids": (*registry.merged_cluster_ids, registry.cluster_id),
            "has_lost_cluster_id": False,
        }
    return {}


def build_foreign_refusal(join: Join) -> Refusal:
    """Return the answer to `join`, whose directory has jobs of another cluster."""
    secret = "another" if join.has_other_secret else "the same"
    reason = (
        f"its directory belongs to another cluster, with the id {join.cluster_id} and {secret} "
        "secret, and is not used. Restart the node with an empty directory; or, if the jobs in it "
        f"are this cluster's, without its file {CLUSTER_FILE_NAME}"
    )
    return Refusal(reason=reason, is_permanent=False, is_foreign=True)


def build_legacy_refusal(join: Join) -> Refusal:
    """Return the refusal of a node with jobs that no migration of the metadata has converted."""
    name = join.node.name
    reason = (
        f"node {name} has jobs of an earlier release, but the metadata is new, and only "
        "that release can restore them from the nodes. Nothing was changed: run it with "
        "empty metadata, and then upgrade; or give the node an empty directory"
    )
    return Refusal(reason=reason, is_permanent=True)


def remove_foreign_files(join: Join) -> Join:
    """Return `join` as that of a new directory. Its own is another cluster's, and has no jobs."""
    cluster_id = hash_bytes(f"{join.cluster_id} {join.disk_id}".encode())[:16]
    return replace(join, cluster_id=cluster_id, has_cluster_file=False, has_other_secret=False)


def unify_hosts(join: Join, joins: Iterable[Join]) -> list[Node]:
    """Return new profiles for the containers among `joins` that share the kernel of `join`.

    They take the host of a node that runs on that kernel outside any container.
    """
    siblings = [item for item in joins if item.boot_id == join.boot_id] if join.boot_id else []
    hosts = [item.node.host for item in sorted(siblings, key=lambda item: item.is_container)]
    containers = [item.node for item in siblings if item.is_container]
    return [replace(node, host=hosts[0]) for node in containers if node.host != hosts[0]]
