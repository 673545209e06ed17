"""The stored form of a job's plan, as any release has written it."""

import msgspec

from soapstone.controller.environment import PlanOutline
from soapstone.protocol.speed import Speeds

# The nodes that the planner could choose from, as (name, cores, memory bytes).
Offer = frozenset[tuple[str, int, int]]


class StoredPlan(msgspec.Struct, frozen=True):
    """A plan, and the specification, nodes and speeds that it was made for."""

    # The plan.
    outline: PlanOutline
    # The blob with the specification.
    specification_id: str
    # The nodes that the planner could use.
    offer: Offer
    # True if it was derived from another plan, without a search.
    is_repair: bool
    # The measured speeds that the planner assumed.
    speeds: Speeds = {}
    # The hash of the plan that the user had given, empty if there was none, or None if unknown.
    given_plan_hash: str | None = None

    @property
    def is_outdated(self) -> bool:
        """Whether an earlier release, whose planner counted less memory, has stored the plan."""
        return self.given_plan_hash is None

    def may_derive_from(self, given_plan_hash: str) -> bool:
        """Return whether this may be the user's plan with that hash, or a repair of it."""
        return self.is_outdated or self.given_plan_hash == given_plan_hash
