"""No disk gets second copies that it cannot hold, if another can."""

from collections import Counter
from itertools import product
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.controller.environment import PlanOutline
from soapstone.controller.job.partners import PartnerSelector
from soapstone.controller.nodes.disk_account import DiskAccount
from soapstone.controller.nodes.membership import Member
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol import messages
from soapstone.protocol.versions import VERSIONS
from tests.support.simulation.training import build_job
from tests.support.simulation.world import build_node

SMALL_BYTES, LARGE_BYTES = 10, 100


@pytest.mark.parametrize(
    "sizes", [s for s in product((SMALL_BYTES, LARGE_BYTES), repeat=5) if s.count(LARGE_BYTES) > 1]
)
def test_each_disk_holds_its_own_share_and_its_partners(sizes):
    nodes = [
        replace(build_node(f"n{index}"), disk_bytes=4 * size if size == SMALL_BYTES else 10 * size)
        for index, size in enumerate(sizes)
    ]
    joins = [
        messages.Join(versions=VERSIONS, node=n, disk_id="", store_address=("", 1)) for n in nodes
    ]
    members = [
        Member(join, 0, 0, set(), messages.Heartbeat(free_disk_bytes=join.node.disk_bytes))
        for join in joins
    ]
    known = {node.name: node for node in nodes}
    membership = SimpleNamespace(known=known, list_writable=lambda: members)
    outline = PlanOutline(
        plan=b"",
        nodes=tuple(known),
        node_count=len(nodes),
        owned_chunks=tuple(((index, index + 1),) for index in range(len(nodes))),
        owned_bytes=sizes,
        chunk_count=len(nodes),
        state_bytes=sum(sizes),
        step_seconds=1.0,
    )
    disks = DiskAccount(SimpleNamespace(), Timeouts(), membership)
    context = SimpleNamespace(job_id="job", membership=membership, disks=disks)
    partners = PartnerSelector(context).select_partners(build_job(), outline, ())
    shares = dict(zip(known, sizes, strict=True))
    loads = Counter(shares)
    for owner, partner in partners.items():
        assert owner != partner
        loads[partner] += shares[owner]
    assert partners.keys() == known.keys()
    assert all(2 * loads[node.name] <= node.disk_bytes for node in nodes)
