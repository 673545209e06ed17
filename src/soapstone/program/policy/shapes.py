"""All that the task policy knows about a stage."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from soapstone.graph.operator import MAX_JOINT_COUNT
from soapstone.program.instructions import Piece, has_joint_pass
from soapstone.program.lowering import Lowering
from soapstone.spec.plan import Phase, Slicing


class PieceShape(NamedTuple):
    """A piece with `fraction` of a micro-batch's work in its stage.

    `input_rank_count` ranks need data from other stages for it. If it `is_joint`, it costs less on
    several micro-batches at once.
    """

    phase: Phase
    fraction: float
    input_rank_count: int
    is_joint: bool = False


class StageShape(NamedTuple):
    """The nodes of a stage, and the pieces of a whole micro-batch and of each sliced variant.

    `gradient_targets` are the earlier stages to which it sends gradients. Any weight-gradient piece
    runs on up to `max_final_joint_count` micro-batches at once when its node has no other kind of
    piece left. The node's threads are idle between two pieces.
    """

    replicas: Sequence[tuple[int, ...]]
    pieces: Sequence[PieceShape]
    sliced_pieces: Mapping[Slicing, Sequence[PieceShape]]
    gradient_targets: Sequence[int]
    max_final_joint_count: int = 1

    @property
    def router_node(self) -> int:
        """The node that chooses a replica for each micro-batch."""
        return self.replicas[0][0]


def sum_phase_fraction(pieces: Sequence[PieceShape], phase: Phase) -> float:
    """Return the part of a micro-batch's work that the `pieces` of `phase` have."""
    return sum(piece.fraction for piece in pieces if piece.phase == phase)


def prefers_same_nodes(shapes: Sequence[StageShape], stage: int) -> bool:
    """Return whether micro-batches should stay on their nodes when they enter `stage`.

    They should not if it is a head that the nodes of all stages share.
    """
    replicas = shapes[stage].replicas
    is_shared = stage == len(shapes) - 1 and len(replicas) > len(shapes[stage - 1].replicas)
    return stage > 0 and not (is_shared and shapes[0].replicas[0] in replicas)


def list_stage_shapes(lowering: Lowering) -> list[StageShape]:
    """Return the shape of each stage of `lowering`."""
    shapes = []
    for index, stage in enumerate(lowering.strategy.stages):
        templates = lowering.templates[index]
        whole = _list_piece_shapes([template.pieces for template in templates])
        sliced = {
            slicing: _list_piece_shapes([template.pieces for template in variants[index]])
            for slicing, variants in lowering.sliced_templates.items()
            if index in variants
        }
        sends = (send for item in templates for send in item.outbox[Phase.INPUT_GRADIENT])
        targets = sorted({send.peer.stage for send in sends})
        # The pieces of several ranks overlap their transfers in separate lanes instead.
        final_count = MAX_JOINT_COUNT if stage.width == 1 else 1
        shapes.append(StageShape(stage.replicas, whole, sliced, targets, final_count))
    return shapes


def _list_piece_shapes(pieces_by_rank: Sequence[Sequence[Piece]]) -> list[PieceShape]:
    groups = list(zip(*pieces_by_rank, strict=True))
    works = [max(piece.work for piece in group) for group in groups]
    return [
        PieceShape(
            group[0].phase,
            work / sum(works),
            sum(bool(piece.inputs) for piece in group),
            any(map(_is_joint, group)),
        )
        for group, work in zip(groups, works, strict=True)
    ]


def _is_joint(piece: Piece) -> bool:
    is_deferred = piece.phase == Phase.WEIGHT_GRADIENT
    return is_deferred and piece.is_interleavable and has_joint_pass(piece.instructions)
