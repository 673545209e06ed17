"""Reads the specification of a large job from the controller, and keeps it for the next start."""

from collections.abc import Callable

from msgspec.structs import replace

from soapstone.protocol import messages


class SpecificationDownload:
    """Holds the pieces of the last started job's specification, also across sessions.

    One piece is requested at a time, so a slow node delays only itself.
    """

    def __init__(self) -> None:
        self._specification_id: str | None = None
        self._pieces: list[bytes] = []

    def complete_start(
        self, start: messages.StartWorker, send: Callable[[messages.ReadSpecification], None]
    ) -> messages.StartWorker | None:
        """Return `start` with its whole job, or else `send` the request for the next piece."""
        reference = start.reference
        if reference is None or reference.specification_id != self._specification_id:
            self._specification_id = reference.specification_id if reference else None
            self._pieces = []
        if reference is None:
            return start
        if (offset := self._count_bytes()) < reference.byte_count:
            job_id, generation = start.job_id, start.generation
            send(messages.ReadSpecification(job_id=job_id, generation=generation, offset=offset))
            return None
        self._pieces = [b"".join(self._pieces)]
        return replace(start, job=self._pieces[0])

    def add_piece(self, piece: messages.SpecificationPiece) -> bool:
        """Take a `piece` for the start that was last passed. Return whether it is the next one."""
        if is_next := piece.offset == self._count_bytes():
            self._pieces.append(piece.content)
        return is_next

    def _count_bytes(self) -> int:
        return sum(map(len, self._pieces))
