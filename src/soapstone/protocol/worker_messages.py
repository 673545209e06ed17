"""The messages that only an agent and its worker exchange."""

from soapstone.protocol.messages import Message, WorkerProgress

CORRUPT_FRAME_EXIT_STATUS = 65
"""Of a worker that got a corrupt frame from its agent. It may not know its job, to report it."""


class WorkerSettings(Message, frozen=True, kw_only=True):
    """The agent's first message, before `StartWorker`. `cpu_ids` is None for unpinned threads.

    The worker makes `reserved_bytes` resident for its arena while it waits for `StartWorker`.
    """

    secret: str
    bind_host: str
    advertise_host: str
    thread_count: int
    cpu_ids: tuple[int, ...] | None
    peer_timeout_seconds: float
    niceness: int = 0
    progress_interval_seconds: float = 0.25
    data_roots: tuple[str, ...] = ()
    reserved_bytes: int = 0


class ProgressReport(Message, frozen=True, kw_only=True):
    """Sent periodically, from a thread of its own."""

    progress: WorkerProgress
    arena_bytes: int
