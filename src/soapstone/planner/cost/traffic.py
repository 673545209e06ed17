"""Which borders the bytes of a flow cross, for each pattern of communication.

Arrays have a row for each flow and a column for each node.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from soapstone.planner.cost.hardware import NETWORK_DOMAINS, Floats, Hardware, Replicas, Traffic


def spread_between(hardware: Hardware, senders: Floats, receivers: Floats) -> Traffic:
    """Return flows from each of `senders` to each of `receivers`, whose rows sum to 1."""
    sent, received = (
        np.array([own * (1 - hardware.sum_by_domain(d, other)) for d in NETWORK_DOMAINS]).clip(0)
        for own, other in ((senders, receivers), (receivers, senders))
    )
    return Traffic(sent, received)


def spread_among_ranks(hardware: Hardware, stage_replicas: Sequence[Replicas]) -> Traffic:
    """Return flows in which each node sends one unit, in equal parts, to the other ranks."""
    rows: dict[Replicas, Floats] = {}
    for replicas in set(stage_replicas):
        nodes = np.array(replicas)
        domains = hardware.domains[: len(NETWORK_DOMAINS), nodes]
        outside_counts = (domains[..., None] != domains[..., None, :]).sum(axis=-1)
        rows[replicas] = np.zeros((len(NETWORK_DOMAINS), len(hardware)))
        rows[replicas][:, nodes] = outside_counts / max(1, nodes.shape[1] - 1)
    parts = np.stack([rows[replicas] for replicas in stage_replicas], axis=1)
    return Traffic(parts, parts)


def spread_from_owners(
    hardware: Hardware, needed: Floats, owned: Floats, relay_levels: NDArray[np.int64]
) -> Traffic:
    """Return flows that give each node the part `needed` of some parameters, from their owners.

    Owners are taken to own what their domain needs. An element enters the domains up to
    `relay_levels[flow]` only once.
    """
    sent = []
    received = []
    for domain in NETWORK_DOMAINS:
        copies = hardware.sum_by_domain(domain, needed)
        distinct = copies.clip(1e-12, 1)
        entering = np.where(domain <= relay_levels[:, None], distinct, copies)
        local = hardware.sum_by_domain(domain, owned)
        kept = entering * np.minimum(local / distinct, 1)
        shares = needed / copies.clip(1e-12)
        received.append((entering - kept) * shares)
        total = (entering * shares).sum(axis=1, keepdims=True)
        sent.append(owned * (total - kept / local.clip(1e-12)))
    return Traffic(np.array(sent).clip(0), np.array(received))
