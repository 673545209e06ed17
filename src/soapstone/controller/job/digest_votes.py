"""Decides between the committed digest of a step and those of its recomputations. All is pure.

A node with a repeatable defect reproduces its own digest. So a digest wins once no node has taken
part in all of its computations, or once it is the only one that the nodes can reproduce.
"""

from collections import Counter
from collections.abc import Collection
from enum import Enum, auto

# A job that needs nearly all nodes can leave out only a few in each recomputation.
MAX_REPETITION_COUNT = 16


class Decision(Enum):
    """What follows from a recomputation."""

    REPEAT = auto()  # The next one should avoid the `common_nodes` of its digest.
    ACCEPT = auto()  # Its digest is the right one.
    TIE = auto()  # It and another digest are each reproduced by nodes of their own.


class DigestVotes:
    """The computations of `step`. The committed one was on `original_nodes`, if they are known.

    `common_nodes` has, by digest, the nodes that have taken part in all of its computations.
    """

    def __init__(self, step: int, digest: str, original_nodes: Collection[str] | None) -> None:
        self.step = step
        self.common_nodes = {} if original_nodes is None else {digest: frozenset(original_nodes)}
        self.counts = Counter({digest: 1})
        self._committed_digest = digest

    def add_vote(self, digest: str, nodes: Collection[str]) -> Decision:
        """Count a recomputation on `nodes`."""
        previous = self.common_nodes.get(digest)
        common = frozenset(nodes) if previous is None else previous.intersection(nodes)
        self.common_nodes[digest] = common
        self.counts[digest] += 1
        if not common:
            return Decision.ACCEPT
        count = self.counts[digest] - (digest == self._committed_digest)
        if count < 2 or (common != previous and count < MAX_REPETITION_COUNT):
            return Decision.REPEAT
        has_rival = any(key != digest and other > 1 for key, other in self.counts.items())
        return Decision.TIE if has_rival else Decision.ACCEPT
