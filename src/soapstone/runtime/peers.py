"""Typed messages between the workers of one job, dispatched by type."""

from collections.abc import Callable
from functools import partial
from typing import Any, ClassVar, TypeVar

import msgspec
from numpy.typing import NDArray

from soapstone.kernels.floats import pack_floats, unpack_floats
from soapstone.program.policy.messages import Command, PolicyMessage
from soapstone.runtime.monitor import Monitor
from soapstone.spec.errors import CorruptionError
from soapstone.transport.frames import ChecksumError
from soapstone.transport.mesh import Mesh, MeshHandler, Payload
from soapstone.transport.packing import Codec, PackedPayload

ChannelKey = tuple[int, int, int]
"""The batch's sequence number, the micro-batch and the channel of an activation transfer."""

GatherKey = tuple[str, int]
"""What is gathered, and its number among the gathers of that kind."""


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    lane: ClassVar[int] = 0


class ActivationCredit(_Message):
    """The receiver has reserved the buffer for `key`."""

    key: ChannelKey


class ActivationData(_Message):
    """The payload of `key`, and the `checksum` that it had in the sender's memory.

    The sender had it ready for `held_seconds` before the credit came. With `item_bytes`, the
    payload travels packed, as floats of that size.
    """

    key: ChannelKey
    checksum: int
    held_seconds: float = 0.0
    item_bytes: int | None = None


class Multipliers(msgspec.Struct, array_like=True, gc=False):
    """The float32 multipliers of some rows of a quantized parameter, and their owner's checksum."""

    data: bytes
    checksum: int


class WeightRequest(_Message):
    """Asks for the part of `chunks` inside `region`, as of the update of `step`.

    `operator` is the number of the first operator that needs them. With `has_previous`, the sender
    has those of the step before, and a buffer for packed differences. Weights that may be packed or
    rounded must fit one such buffer. A sender that `has_values` from an earlier
    generation gets only their checksums and multipliers.
    """

    request: int
    step: int
    chunks: list[int]
    region: tuple[int, int, int, int]
    operator: int = 0
    has_previous: bool = False
    has_values: bool = False


class WeightData(_Message):
    """The payload that `request` asked for, and for each of its pieces the owner's checksum.

    A piece whose entry in `packed_sizes` is 0 travels whole.
    """

    lane = 1
    request: int
    checksums: list[int]
    multipliers: list[Multipliers | None]
    packed_sizes: list[int]


class WeightAck(_Message):
    """The payload of `request` has arrived."""

    request: int


class RowRequest(_Message):
    """Asks for `columns` of the ascending `rows` of a parameter, as of the update of `step`.

    The last row is in the chunk `last_chunk`.
    """

    request: int
    step: int
    last_chunk: int
    rows: list[int]
    columns: tuple[int, int]


class RowData(_Message):
    """The rows that `request` asked for, and the owner's checksum of them as one matrix."""

    request: int
    checksum: int
    multipliers: Multipliers | None


class ImportedPiece(_Message):
    """The initial values of `region` of a parameter, for `field` of the state of `chunk`."""

    lane = 1
    field: str
    chunk: int
    region: tuple[int, int, int, int]
    checksum: int


class GradientOffer(_Message):
    """The sender has a sum over `block_count` token blocks for the part of `chunks` in `region`.

    With `rows`, all other rows of the parameter are zero. Those are then sent as one packed matrix,
    on a credit for the first chunk, unless there are none. Otherwise a credit names some chunks.
    """

    offer: int
    step: int
    chunks: list[int]
    region: tuple[int, int, int, int]
    block_count: int
    block_hash: int
    rows: list[int] | None = None


class GradientCredit(_Message):
    """The owner has reserved its receive buffer `slot` for as many `chunks` of `offer` as fit."""

    offer: int
    chunks: list[int]
    slot: int


class GradientData(_Message):
    """The integers for `slot`, whose sum is `checksum`: packed, or unchanged, row by row.

    `sizes` has the bytes of each of the credit's first chunks. The others need another credit.
    """

    lane = 1
    slot: int
    is_packed: bool
    checksum: int
    sizes: list[int]


class PolicyData(_Message):
    """A message or command of the task policy in batch number `sequence`."""

    sequence: int
    message: PolicyMessage | Command


class StartQuery(_Message):
    """Asks whether the bytes of a commit would now delay the receiver's start of a step."""


class StartAnswer(_Message):
    """The answer to a `StartQuery`."""

    is_starting: bool


class PartialSums(_Message):
    """Integer sums over the sender's subtree of nodes, in hexadecimal.

    Unless it `is_last`, the sender's next message continues `values`.
    """

    sequence: int
    values: list[str]
    is_last: bool


class TotalSums(_Message):
    """Integer sums over all nodes, with the fields of `PartialSums`."""

    sequence: int
    values: list[str]
    is_last: bool


class GatheredParts(_Message):
    """Parts of `sizes` bytes: those of the subtree of `sender`, or all if that is the parent."""

    lane = 1
    key: GatherKey
    sender: int
    sizes: list[int]


class OverflowNotice(_Message):
    """A node has seen an overflow, so the passes before the sums of `sequence` can be skipped."""

    sequence: int


Message = (
    ActivationCredit
    | ActivationData
    | WeightRequest
    | WeightData
    | WeightAck
    | RowRequest
    | RowData
    | ImportedPiece
    | GradientOffer
    | GradientCredit
    | GradientData
    | PolicyData
    | StartQuery
    | StartAnswer
    | PartialSums
    | TotalSums
    | GatheredParts
    | OverflowNotice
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
        self._handlers: dict[type, Callable[[int, Any], None]] = {}
        self._buffer_getters: dict[type, Callable[[Any, int], Payload]] = {}

    def register(
        self,
        message_type: type[_M],
        handle: Callable[[int, _M], None],
        get_buffers: Callable[[_M, int], Payload] | None = None,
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
        payload: Payload = (),
        on_sent: Callable[[], None] | None = None,
    ) -> None:
        """Queue `message` for another node. `payload` must not change until `on_sent`."""
        if payload and not isinstance(payload, PackedPayload):
            self._monitor.sent_bytes[type(message).__name__] += sum(map(len, payload))
        self._mesh.send(peer, message.lane, msgspec.msgpack.encode(message), payload, on_sent)

    def create_float_codec(self, message_type: type[Message], item_bytes: int) -> Codec:
        """Return the codec for floats of `item_bytes`. Its output counts for `message_type`."""

        def pack_values(packed: memoryview, values: memoryview) -> int:
            byte_count = pack_floats(packed, values, item_bytes)
            self._monitor.sent_bytes[message_type.__name__] += byte_count
            return byte_count

        return Codec(pack_values, partial(unpack_floats, item_bytes=item_bytes))

    def close(self) -> None:
        """Close all connections."""
        self._mesh.close()

    def get_buffers(self, peer: int, header: bytes, payload_bytes: int) -> Payload:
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
