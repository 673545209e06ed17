"""Typed messages between the workers of one job, dispatched by type."""

import threading
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any, ClassVar, TypeVar

import msgspec
from numpy.typing import NDArray

from soapstone.protocol.messages import TrafficKind
from soapstone.runtime.monitor import Monitor
from soapstone.spec.errors import CorruptionError
from soapstone.spec.plan import Phase, Task
from soapstone.transport.frames import PREFIX_BYTES, ChecksumError
from soapstone.transport.mesh import Mesh, MeshHandler

ChannelKey = tuple[int, int, int]
"""The batch number, the micro-batch and the channel of a transfer between two ranks."""


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    lane: ClassVar[int] = 0
    kind: ClassVar[TrafficKind] = "control"


class ActivationCredit(_Message):
    """The receiver has reserved the buffer for `key`."""

    key: ChannelKey


class ActivationData(_Message):
    """The payload of `key`."""

    kind = "activations"
    key: ChannelKey


class WeightRequest(_Message):
    """Asks for the part of `chunks` inside `region`, as of the update of `step`.

    With `is_rounded` it asks for one chunk, as bfloat16.
    """

    request: int
    step: int
    chunks: list[int]
    region: tuple[int, int, int, int]
    is_rounded: bool = False


class WeightData(_Message):
    """The payload that `request` asked for, and the owner's checksum of each of its pieces.

    `row_codes` has the codes of all rows of each chunk (`optimizer/grid.py`).
    """

    lane = 1
    kind = "weights"
    request: int
    checksums: list[int]
    row_codes: dict[int, bytes]


class WeightRedirect(_Message):
    """The relay has packed the chunk that `request` asks for. Its owner still has it."""

    request: WeightRequest


class WeightAck(_Message):
    """The payload of `request` has arrived."""

    request: int


class RowRequest(_Message):
    """Asks for `columns` of row `rows[i]` of chunk `chunks[i]`, as of the update of `step`."""

    request: int
    step: int
    chunks: list[int]
    rows: list[int]
    columns: tuple[int, int]


class RowData(_Message):
    """The rows that `request` asked for, and the hash of each in the owner's memory."""

    kind = "embedding_rows"
    request: int
    checksums: list[int]
    row_codes: bytes


class ImportedPiece(_Message):
    """The initial values of `region` of a parameter, for `field` of the state of `chunk`."""

    lane = 1
    kind = "weights"
    field: str
    chunk: int
    region: tuple[int, int, int, int]


class GradientOffer(_Message):
    """The sender has a sum over `block_count` token blocks for the part of `chunks` in `region`."""

    offer: int
    step: int
    chunks: list[int]
    region: tuple[int, int, int, int]
    block_count: int
    block_hash: int


class GradientCredit(_Message):
    """The owner has reserved its receive buffer `slot` for one chunk of `offer`."""

    offer: int
    chunk: int
    slot: int


class GradientData(_Message):
    """The integers for `slot`, whose sum is `checksum`: packed, or as they are, row by row."""

    lane = 1
    kind = "gradients"
    slot: int
    is_packed: bool
    checksum: int


class InboxCredit(_Message):
    """The sender is `rank` of `stage` for `micro_batch`, and has a slot for it."""

    source_stage: int
    micro_batch: int
    stage: int
    rank: int


class InboxData(_Message):
    """The bytes from `offset` on of a transfer to `stage`. It is complete below row `row_stop`."""

    kind = "activations"
    stage: int
    micro_batch: int
    channel: int
    offset: int
    row_stop: int


class SlotRequest(_Message):
    """Asks the router of `stage` for a slot. `route` has the replica in each earlier stage."""

    batch: int
    stage: int
    micro_batch: int
    route: list[int]


class LoadReport(_Message):
    """The fields of a `ReplicaLoad`, for the router of `stage`."""

    batch: int
    stage: int
    replica: int
    load: tuple[int, int, float, float | None]


class SlotGrant(_Message):
    """The receiver's replica of `stage`, which is the last of `route`, takes `micro_batch`."""

    batch: int
    stage: int
    micro_batch: int
    route: list[int]


class StageClosed(_Message):
    """The receiver's replica of `stage` gets no further grant."""

    batch: int
    stage: int


class InputsArrived(_Message):
    """Tells a replica's leader that the sender has a slot, and the inputs of `phase` in it."""

    batch: int
    stage: int
    micro_batch: int
    phase: Phase


class StartTasks(_Message):
    """The replica's leader has started `tasks` in the workspace with index `workspace`."""

    batch: int
    tasks: list[Task]
    workspace: int


class MeanGradientCredit(_Message):
    """The twin is ready for the mean gradients of all of the owner's chunks."""


class MeanGradient(_Message):
    """The mean gradient of `chunk`, whose checksum is `checksum`."""

    lane = 1
    kind = "mean_gradients"
    chunk: int
    checksum: int


class PartialSums(_Message):
    """Integer sums over the sender's subtree of nodes, in hexadecimal."""

    sequence: int
    values: list[str]


class TotalSums(_Message):
    """Integer sums over all nodes, in hexadecimal."""

    sequence: int
    values: list[str]


class OverflowNotice(_Message):
    """A node has seen an overflow, so the passes before the sums of `sequence` can be skipped."""

    sequence: int


class SampleSpans(_Message):
    """The position in its batch and the span of each sample of a subtree of nodes, or of all."""

    training: bool
    sequence: int
    rows: list[tuple[int, int, int, int]]


BatchMessage = SlotRequest | LoadReport | SlotGrant | StageClosed | InputsArrived | StartTasks
Message = (
    ActivationCredit
    | ActivationData
    | WeightRequest
    | WeightData
    | WeightRedirect
    | WeightAck
    | RowRequest
    | RowData
    | ImportedPiece
    | GradientOffer
    | GradientCredit
    | GradientData
    | InboxCredit
    | InboxData
    | BatchMessage
    | MeanGradientCredit
    | MeanGradient
    | PartialSums
    | TotalSums
    | OverflowNotice
    | SampleSpans
)
_M = TypeVar("_M", bound=Message)
_DECODER = msgspec.msgpack.Decoder(Message)


def get_byte_views(matrix: NDArray[Any]) -> list[memoryview]:
    """Return the bytes of a non-empty `matrix` in row-major order, without copying them."""
    parts = [matrix] if matrix.flags.c_contiguous else list(matrix)
    return [part.data.cast("B") for part in parts]


class Peers:
    """The mesh of one worker. Register all handlers, then call `connect`."""

    def __init__(self, node: int, monitor: Monitor) -> None:
        self.node = node
        self._monitor = monitor
        self._sent_bytes: Counter[TrafficKind] = Counter()
        self._counter_lock = threading.Lock()
        self._handlers: dict[type, Callable[[int, Any], None]] = {}
        self._buffer_getters: dict[type, Callable[[Any, int], Sequence[memoryview]]] = {}

    def register(
        self,
        message_type: type[_M],
        handle: Callable[[int, _M], None],
        get_buffers: Callable[[_M, int], Sequence[memoryview]] | None = None,
    ) -> None:
        """Call `handle(peer, message)` under the monitor's lock for each message of a type.

        A payload is first received into `get_buffers(message, payload_bytes)`.
        """
        self._handlers[message_type] = handle
        if get_buffers:
            self._buffer_getters[message_type] = get_buffers

    def connect(self, create_mesh: Callable[[MeshHandler], Mesh]) -> None:
        """Start receiving. No handler runs before the mesh can send."""
        with self._monitor.lock:
            self._mesh = create_mesh(self)

    def send(
        self,
        peer: int,
        message: Message,
        payload: Sequence[memoryview] = (),
        on_sent: Callable[[], None] | None = None,
    ) -> None:
        """Queue `message` for another node. `payload` must not change until `on_sent`."""
        header = msgspec.msgpack.encode(message)
        byte_count = PREFIX_BYTES + len(header) + sum([view.nbytes for view in payload])
        with self._counter_lock:
            self._sent_bytes[message.kind] += byte_count
        self._mesh.send(peer, message.lane, header, payload, on_sent)

    def pop_sent_bytes(self) -> dict[TrafficKind, int]:
        """Return the bytes of the frames that were queued since the last call."""
        with self._counter_lock:
            sent_bytes = dict(self._sent_bytes)
            self._sent_bytes.clear()
        return sent_bytes

    def close(self) -> None:
        """Close all connections."""
        self._mesh.close()

    def get_buffers(self, peer: int, header: bytes, payload_bytes: int) -> Sequence[memoryview]:
        """Return the reserved destination of a payload."""
        message = _DECODER.decode(header)
        return self._buffer_getters[type(message)](message, payload_bytes)

    def handle_message(self, peer: int, header: bytes) -> None:
        """Dispatch a message that has arrived."""
        message = _DECODER.decode(header)
        with self._monitor.lock:
            self._monitor.progress_count += 1
            try:
                self._handlers[type(message)](peer, message)
            except Exception as error:
                self._monitor.fail(error)

    def handle_error(self, peer: int, error: BaseException) -> None:
        """Fail the worker's current and later waits."""
        error_type = CorruptionError if isinstance(error, ChecksumError) else ConnectionError
        self._monitor.fail(error_type(f"the connection to worker {peer} failed: {error}"))
