"""The workers of one generation: their start, and the reports that allow a step to commit."""

from collections import Counter, defaultdict
from collections.abc import Set

import msgspec
from msgspec.structs import replace

from soapstone.controller.environment import PlanOutline
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.throughput import ThroughputWindow
from soapstone.controller.job_context import JobContext
from soapstone.controller.replication.placement import build_placement
from soapstone.controller.stragglers.delays import Delay
from soapstone.optimizer.state import sum_digests
from soapstone.protocol import messages
from soapstone.protocol.api import StepProfile
from soapstone.protocol.checkpoint import Address, StateKey, StateLocation
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.job_transfer import PIECE_BYTES, build_reference
from soapstone.protocol.ranges import count_chunks, merge_ranges
from soapstone.protocol.record import JobRecord
from soapstone.spec.job import Job
from soapstone.spec.metrics import OptimizerScalars, StepMetrics


class StoredStep(msgspec.Struct, frozen=True):
    """A step of which every chunk is fsynced on both of its holders."""

    metrics: StepMetrics
    digest: str
    seconds: float
    reports: dict[str, messages.StepStored]


class Start(msgspec.Struct, frozen=True):
    """The state that a run begins with: `sources` by node index, or None to initialize it."""

    step: int
    digest: str | None = None
    sources: list[StateLocation] | None = None
    gradient_exponent: int = 0
    optimizer_scalars: OptimizerScalars = OptimizerScalars()


BUSY_WEIGHT = 0.25
# Before this part of a step, the old mesh would run too long with the lost node's slots blocked.
MIN_CONTINUED_FRACTION = 0.3
REPRODUCIBLE_KINDS = ("overflow", "data_unavailable", "data_changed", "input")
# Several workers may have these at once. One attempt finds them all, if it awaits their reports.
COLLECTED_KINDS = ("system", "allocation", "internal", "data_unavailable", "overflow", "memory")


class Run:
    """Starts the workers of `generation`, and collects their reports one step at a time.

    `step` is the last step that the workers were told to build on. `nodes` are the workers and
    the holders. `start_seconds` is the time that the workers took to load. `busy_seconds` is a
    moving average of each worker's compute time in a step. The first fault ends the run; the
    job then raises its generation. `step_bytes` is the size of a full step on each holder.
    `profile` and `delays` are those of the last step that trained.
    """

    def __init__(
        self, context: JobContext, generation: int, outline: PlanOutline, partners: dict[str, str]
    ) -> None:
        self.generation = generation
        self.outline = outline
        self.partners = partners
        self.nodes = {*outline.nodes, *partners.values()}
        self.is_running = False
        self.step = 0
        self.start_step = 0
        self.running_at: float | None = None
        self.drained_at_start = context.membership.drained
        self.peak_memory_bytes = 0
        self.start_seconds = 0.0
        self.busy_seconds: dict[str, float] = {}
        self.profile: StepProfile | None = None
        self.throughput = ThroughputWindow()
        self.delays: list[Delay] = []
        self._context = context
        self._holders = {
            name: (name, partners[name]) if name in partners else () for name in outline.nodes
        }
        spans: dict[str, list[tuple[int, int]]] = defaultdict(list)
        held_sizes: Counter[str] = Counter()
        sizes = outline.owned_bytes or tuple(map(count_chunks, outline.owned_chunks))
        for name, chunks, size in zip(outline.nodes, outline.owned_chunks, sizes, strict=True):
            for holder in self._holders[name]:
                spans[holder] += chunks
                held_sizes[holder] += size
        total_size = max(1, sum(sizes))
        self.step_bytes = {
            name: outline.state_bytes * size // total_size for name, size in held_sizes.items()
        }
        self.holdings = {name: merge_ranges(ranges) for name, ranges in spans.items()}
        self.placement = build_placement(self.holdings, outline.chunk_count)
        self.encoded_placement = compress_value(self.placement)
        self._start = Start(0)
        self._kept_seconds: float | None = None
        self._specification = b""  # What nodes may read until all workers have loaded.
        self._addresses: dict[str, Address] = {}
        self._loaded: dict[str, str] = {}
        self._reports: dict[str, messages.StepStored] = {}
        self._progress: dict[str, messages.WorkerProgress] = {}
        self._progressed_at = context.environment.get_time()
        self._phase_started_at = self._progressed_at
        self._fault: Fault | None = None
        self._fault_step: int | None = None
        self._failed_at = 0.0

    @property
    def restart_seconds(self) -> float:
        """The expected cost of a restart at a commit: a start, and a slower first step."""
        return 2 * self.start_seconds

    @property
    def step_seconds(self) -> float:
        """The time that workers have spent on the current step, also in earlier generations."""
        seconds = self._context.environment.get_time() - self._phase_started_at
        return (self._kept_seconds or 0.0) + seconds * self.is_running

    @property
    def stores_loaded_step(self) -> bool:
        """Whether the workers only store the step that they load, which follows `step`."""
        return self.step < self.start_step

    def start(
        self,
        job: Job,
        start: Start,
        kept_seconds: float | None = None,
        stores_loaded_step: bool = False,
    ) -> None:
        """Start a worker on every node of the plan.

        With `kept_seconds`, kept workers continue a step on which they have spent that time.
        """
        self._kept_seconds = kept_seconds
        continues_step = (kept_seconds or 0.0) > MIN_CONTINUED_FRACTION * self.outline.step_seconds
        self.step = start.step - stores_loaded_step
        self.start_step = start.step
        self._start = start
        writer = self._context.writer
        specification_id = writer.desired.specification_id
        encoded_job, reference = b"", None
        if len(blob := writer.blobs[specification_id]) > PIECE_BYTES:
            self._specification = blob
            reference = build_reference(job, specification_id, len(blob))
        else:
            encoded_job = compress_value(job)
        for index, name in enumerate(self.outline.nodes):
            message = messages.StartWorker(
                job_id=self._context.job_id,
                generation=self.generation,
                job=encoded_job,
                reference=reference,
                plan=self.outline.plan,
                node_index=index,
                step=start.step,
                gradient_exponent=start.gradient_exponent,
                optimizer_scalars=start.optimizer_scalars,
                continues_step=continues_step,
                stores_loaded_step=stores_loaded_step,
                source=start.sources[index] if start.sources else None,
                holders=self._context.membership.get_addresses(self._holders[name]),
            )
            self._context.environment.send([name], message)

    def adopt(self, step: int, start_step: int, start_seconds: float) -> None:
        """Continue with running workers, and tell them that `step` is committed."""
        self.step = step
        self.start_step = start_step
        self.start_seconds = start_seconds
        self.is_running = True
        self.running_at = self._phase_started_at
        self.drained_at_start = frozenset()
        self._context.disks.reserve_run(self._context.job_id, self.step_bytes)
        self._broadcast(messages.StepCommitted, step=step)

    def stop(self, is_restarting: bool, kept_nodes: Set[str]) -> None:
        """Kill the workers, except that those of `kept_nodes` stay for a restart."""
        self._context.disks.end_run(self._context.job_id)
        self.record_peak_memory()
        for is_kept in (False, True):
            message = messages.StopWorker(
                job_id=self._context.job_id,
                generation=self.generation,
                is_restarting=is_restarting,
                keeps_process=is_kept,
            )
            names = [name for name in self.outline.nodes if (name in kept_nodes) == is_kept]
            self._context.environment.send(names, message)

    def record_peak_memory(self) -> None:
        """Raise the record's `peak_memory_bytes` to this run's."""
        writer = self._context.writer
        peak_memory_bytes = max(writer.desired.peak_memory_bytes, self.peak_memory_bytes)
        writer.update(peak_memory_bytes=peak_memory_bytes)

    def handle_message(self, name: str, message: messages.FromWorker) -> StoredStep | None:
        """Process a message from the worker of node `name`. Return a step that it completes."""
        if message.generation != self.generation or name not in self._holders:
            return None
        self.note_progress()
        match message:
            case messages.StepStored():
                return self._handle_stored(name, message)
            case messages.WorkerListening():
                self._handle_listening(name, message.address)
            case messages.WorkerLoaded():
                self._handle_loaded(name, message.partial_digest)
            case messages.WorkerFailed():
                self._handle_failure(name, message)
        return None

    def send_piece(self, name: str, request: messages.ReadSpecification) -> None:
        """Answer the `request` of node `name`, which counts as progress."""
        offset = request.offset
        content = self._specification[offset : offset + PIECE_BYTES]
        if request.generation == self.generation and content:
            self.note_progress()
            piece = messages.SpecificationPiece(
                job_id=request.job_id, generation=self.generation, offset=offset, content=content
            )
            self._context.environment.send([name], piece)

    def handle_heartbeat(self, name: str, heartbeat: messages.Heartbeat) -> None:
        """Track the progress of the worker of node `name`."""
        worker = heartbeat.worker
        if worker is None or worker.job_id != self._context.job_id:
            return
        if worker.generation != self.generation:
            return
        last = self._progress.get(name)
        if last is None or last.progress_count != worker.progress_count:
            self.note_progress()
        self._progress[name] = worker
        self.peak_memory_bytes = max(self.peak_memory_bytes, heartbeat.peak_memory_bytes)

    def is_awaiting_commit(self, record: JobRecord) -> bool:
        """Return whether `record` keeps the step that the workers are waiting to build on."""
        key = StateKey(self.step + 1, self.generation)
        if record.is_recomputing:
            return any(pin.stored.checkpoint.key == key for pin in record.pins)
        return record.latest is not None and record.latest.checkpoint.key == key

    def release_step(self) -> None:
        """Let the workers build on the step that `handle_message` returned last.

        They have computed the next one meanwhile. The rest of a long wait is no training time.
        """
        now = self._context.environment.get_time()
        step_seconds = self.outline.step_seconds
        if now - self._phase_started_at > step_seconds + self._context.timeouts.silence_seconds:
            self._phase_started_at = now - step_seconds
        self.step += 1
        self._reports = {}
        self.note_progress()
        self._broadcast(messages.StepCommitted, step=self.step)

    def note_progress(self) -> None:
        """Restart the stall timeout."""
        self._progressed_at = self._context.environment.get_time()

    def report_fault(self, fault: Fault) -> None:
        """End the run with `fault`, unless it already has one."""
        if self._fault is None:
            self._fault = fault
            self._fault_step = None

    def find_fault(self, silence_seconds: float, stall_seconds: float) -> Fault | None:
        """Return the fault that ends the run now, if any.

        An error that any retry would repeat waits for the commit of the step before it. A
        broken connection waits briefly for the report of the worker that broke it, and one of the
        `COLLECTED_KINDS` for those of the other workers.
        """
        now = self._context.environment.get_time()
        fault = self._fault
        is_recent = now - self._failed_at < self._context.timeouts.heartbeat_seconds
        if fault is not None and fault.kind in ("peer", *COLLECTED_KINDS) and is_recent:
            return None
        if fault is not None and self._fault_step != self.step + 1:
            return fault
        for name, worker in self._progress.items():
            if worker.silent_seconds > silence_seconds:
                reason = f"the worker of {name} is silent for {worker.silent_seconds:.1f} s"
                return fault or Fault("silence", reason, (name,))
        if now - self._progressed_at <= stall_seconds:
            return None
        suspects = self._find_stall_suspects()
        reason = f"no worker made progress for {stall_seconds:.0f} s after step {self.step}"
        return self._fault or Fault("stall", reason, suspects)

    def find_failed_store(self) -> str | None:
        """Return a holder whose disk is full, failing or stuck, if there is one."""
        members = self._context.membership.members
        return next((name for name in self.holdings if members[name].heartbeat.store_error), None)

    def describe_overflow(self) -> str | None:
        """Return a message if the workers are repeating a step after an overflow."""
        steps = [worker.step for worker in self._progress.values() if worker.overflow_count]
        if not steps or max(steps) <= self.step:
            return None
        return f"step {max(steps)} overflowed and is repeated at a smaller gradient scale"

    def get_step_fraction(self, step: int) -> float:
        """Return the mean part of `step` that the workers have computed."""
        total = sum(
            1.0 if worker.step > step else worker.step_fraction
            for worker in self._progress.values()
            if worker.step >= step
        )
        return total / len(self.outline.nodes)

    def _handle_listening(self, name: str, address: Address) -> None:
        if name not in self._addresses:
            self._addresses[name] = address
            if len(self._addresses) == len(self._holders):
                if self._kept_seconds is not None:  # The workers have computed until now.
                    self._kept_seconds += self._end_phase()
                addresses = tuple(self._addresses[node] for node in self.outline.nodes)
                self._broadcast(messages.ConnectMesh, addresses=addresses)

    def _handle_loaded(self, name: str, partial_digest: str) -> None:
        self._loaded[name] = partial_digest
        if self.is_running or len(self._loaded) < len(self._holders):
            return
        digest = sum_digests(self._loaded.values())
        start = self._start
        if start.digest not in (None, digest):
            kind, source = ("internal", "stored") if start.sources else ("input", "backed-up")
            reason = f"{source} step {start.step} has digest {digest}, expected {start.digest}"
            self.report_fault(Fault(kind, reason))  # type: ignore[arg-type]
            return
        self.is_running = True
        self._specification = b""
        self.start_seconds = self._end_phase()
        self.running_at = self._phase_started_at
        self._broadcast(messages.RunSteps)

    def _handle_stored(self, name: str, report: messages.StepStored) -> StoredStep | None:
        if not self.is_running or report.metrics.step != self.step + 1 or name in self._reports:
            return None
        if self._fault is not None and self._fault.kind in ("corruption", "miscomputation"):
            return None
        if set(report.holders) != set(self._holders[name]):
            reason = f"{name} stored on {report.holders}, expected {self._holders[name]}"
            self.report_fault(Fault("store", reason, (name,)))
            return None
        self._reports[name] = report
        average = self.busy_seconds.get(name, report.work.busy_seconds)
        self.busy_seconds[name] = average + BUSY_WEIGHT * (report.work.busy_seconds - average)
        if len(self._reports) < len(self._holders):
            return None
        if suspects := self._find_deviating_workers():
            reason = f"the workers disagree on the metrics of step {self.step + 1}"
            if self._fault is None and 2 * len(suspects) < len(self._reports):
                self._context.membership.checks.outvote_counts.update(suspects)
            self.report_fault(Fault("corruption", reason, suspects))
            return None
        digest = sum_digests(item.partial_digest for item in self._reports.values())
        seconds = self._end_phase() + (self._kept_seconds or 0.0)
        self._kept_seconds = None
        return StoredStep(report.metrics, digest, seconds, self._reports)

    def _find_deviating_workers(self) -> tuple[str, ...]:
        """Encoded metrics are compared, so that a NaN validation loss equals itself."""
        values = {
            name: msgspec.msgpack.encode(item.metrics) for name, item in self._reports.items()
        }
        ((expected, _),) = Counter(values.values()).most_common(1)
        return tuple(name for name, value in values.items() if value != expected)

    def _end_phase(self) -> float:
        now = self._context.environment.get_time()
        seconds = now - self._phase_started_at
        self._phase_started_at = now
        return seconds

    def _handle_failure(self, name: str, failure: messages.WorkerFailed) -> None:
        is_reproducible = failure.kind in REPRODUCIBLE_KINDS
        fault = self._fault
        if fault is not None and fault.kind == failure.kind in COLLECTED_KINDS:
            self._fault = replace(fault, suspects=tuple(dict.fromkeys((*fault.suspects, name))))
        if fault is not None and (fault.kind != "peer" or failure.kind == "peer"):
            return
        # Each node may have its own copy of the data.
        names_node = not is_reproducible or failure.kind == "data_changed"
        reason = f"{name}: {failure.reason}" if names_node else failure.reason
        self._fault = Fault(failure.kind, reason, (name,), failure.peer)
        self._failed_at = self._context.environment.get_time()
        self._fault_step = self.step + 1 if is_reproducible and name in self._reports else None

    def _find_stall_suspects(self) -> tuple[str, ...]:
        names = self.outline.nodes
        unreported = [name for name in names if name not in self._progress]
        busy = [name for name, worker in self._progress.items() if not worker.is_waiting]
        if unreported or busy:
            return tuple(unreported or busy)
        return (
            min(names, key=lambda n: (self._progress[n].step, self._progress[n].step_fraction)),
        )

    def _broadcast(self, message_type: type[messages.JobMessage], **fields: object) -> None:
        message = message_type(job_id=self._context.job_id, generation=self.generation, **fields)
        self._context.environment.send(self.outline.nodes, message)  # type: ignore[arg-type]
