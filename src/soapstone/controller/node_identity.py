"""Which cluster and which machine a joining node belongs to. All functions are pure."""

from collections.abc import Iterable

from msgspec.structs import replace

from soapstone.protocol.identity import CLUSTER_FILE_NAME
from soapstone.protocol.messages import Join, Refusal
from soapstone.spec.cluster import Node


def check_cluster(join: Join, cluster_id: str | None) -> Refusal | None:
    """Refuse a directory with jobs that has neither this cluster's `cluster_id` nor its secret."""
    if not (join.job_ids and join.has_other_secret) or join.cluster_id == cluster_id:
        return None
    reason = (
        f"its directory belongs to another cluster, with the id {join.cluster_id} and another "
        "secret, and is not used. Restart the node with an empty directory; or, if the jobs in it "
        f"are this cluster's, without its file {CLUSTER_FILE_NAME}"
    )
    return Refusal(reason=reason, is_permanent=False, is_foreign=True)


def unify_hosts(join: Join, joins: Iterable[Join]) -> list[Node]:
    """Return new profiles for the containers among `joins` that share the kernel of `join`.

    They take the host of a node that runs on that kernel outside any container.
    """
    siblings = [item for item in joins if item.boot_id == join.boot_id] if join.boot_id else []
    hosts = [item.node.host for item in sorted(siblings, key=lambda item: item.is_container)]
    containers = [item.node for item in siblings if item.is_container]
    return [replace(node, host=hosts[0]) for node in containers if node.host != hosts[0]]
