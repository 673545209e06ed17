"""Lowering of a graph and a strategy to one template for each rank of each stage."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, chain, groupby
from operator import attrgetter

from soapstone.graph.encoding import Encoding
from soapstone.graph.graph import Graph
from soapstone.graph.operator import ParameterShard, Pass
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.program.checksums import add_checksums
from soapstone.program.dataflow import Dataflow, PendingInstructions
from soapstone.program.instructions import (
    Buffer,
    Clear,
    Compute,
    Flush,
    Gather,
    Instruction,
    Location,
    ParameterUse,
    Template,
    WaitFlush,
    Yield,
)
from soapstone.program.layout import lay_out_template
from soapstone.program.preemption import select_yields
from soapstone.program.shards import PlacedShard, TokenBudget, list_tiles
from soapstone.program.slicing import find_sliceable_phases, list_slices, slice_template
from soapstone.program.sparse_tables import find_sparse_tables
from soapstone.spec.job import Job
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Phase, Slicing, Stage, Strategy
from soapstone.spec.step_sizes import find_largest_size

_Round = list[tuple[PlacedShard, Pass]]
"""The same pass of each shard of an operator."""


@dataclass(frozen=True)
class Lowering:
    """`templates[stage][rank]` for a strategy. It depends on neither replicas nor schedule.

    `sliced_templates[slicing]` replaces them for micro-batches with that `slicing`. A worker's
    lowering has those only for the stages of its node.
    """

    strategy: Strategy
    mode: Mode
    templates: list[list[Template]]
    sliced_templates: dict[Slicing, dict[int, list[Template]]]

    @cached_property
    def roles(self) -> dict[int, dict[int, tuple[int, int]]]:
        """The (replica, rank) of each node, in each stage that it is a member of."""
        roles: dict[int, dict[int, tuple[int, int]]] = defaultdict(dict)
        for stage, options in enumerate(self.strategy.stages):
            for replica, nodes in enumerate(options.replicas):
                for rank, node in enumerate(nodes):
                    roles[node][stage] = (replica, rank)
        return roles

    def get_templates(self, node: int) -> dict[int, Template]:
        """Return the template of `node` in each stage that it is a member of."""
        return {stage: self.templates[stage][rank] for stage, (_, rank) in self.roles[node].items()}

    def get_rank_variants(self, stage: int, rank: int) -> dict[Slicing, Template]:
        """Return the templates between which a rank chooses for each micro-batch."""
        sliced = {key: value[stage][rank] for key, value in self.sliced_templates.items()}
        return {Slicing.NONE: self.templates[stage][rank]} | sliced

    def select_variants(self, stage: int, rank: int, slicings: Iterable[Slicing]) -> list[Template]:
        """Return the template that a rank runs for micro-batches with each of `slicings`."""
        variants = self.get_rank_variants(stage, rank)
        return [variants.get(slicing, variants[Slicing.NONE]) for slicing in slicings]

    def list_variants(self, stage: int, rank: int) -> list[Template]:
        """Return the distinct templates of `get_rank_variants`."""
        return list(dict.fromkeys(self.get_rank_variants(stage, rank).values()))

    def get_variants(self, node: int) -> dict[int, list[Template]]:
        """Return the `list_variants` of `node` in each stage that it is a member of."""
        return {s: self.list_variants(s, rank) for s, (_, rank) in self.roles[node].items()}


def lower_strategy(
    job: Job,
    graph: Graph,
    strategy: Strategy,
    mode: Mode = Mode.TRAINING,
    node: int | None = None,
    slicings: Iterable[Slicing] = (),
) -> Lowering:
    """Return the templates of `strategy`. In validation they compute only the loss, unsliced.

    Each of `slicings` gets templates that slice those of its phases that `strategy` can. Those of
    `node` get their checksums, which only the worker that runs a template needs.
    """
    templates = list(_build_templates(job, graph, strategy, mode, Slicing.NONE).values())
    possible = find_sliceable_phases(job, graph, strategy) if mode is Mode.TRAINING else 0
    effective = {slicing: slicing & possible for slicing in slicings if slicing & possible}
    variants = {
        slicing: _build_templates(job, graph, strategy, mode, slicing, node)
        for slicing in set(effective.values())
    }
    sliced = {slicing: variants[key] for slicing, key in effective.items()}
    lowering = Lowering(strategy, mode, templates, sliced)
    for template in () if node is None else chain(*lowering.get_variants(node).values()):
        add_checksums(template)
    return lowering


def _build_templates(
    job: Job,
    graph: Graph,
    strategy: Strategy,
    mode: Mode,
    slicing: Slicing,
    node: int | None = None,
) -> dict[int, list[Template]]:
    """Return the templates of each stage, or of each that `node` is a member of."""
    templates = [
        [Template(_list_task_phases(stage, mode)) for _ in range(stage.width)]
        for stage in strategy.stages
    ]
    budget = TokenBudget(job, strategy.micro_batch_tokens)
    batch_tokens = find_largest_size(job).sample_count * job.max_sample_tokens
    slices = list_slices(job, graph, strategy)
    _Lowerer(graph, strategy, budget, templates, Slicing.INPUT_GRADIENT in slicing).run(mode)
    selected = {
        index: templates[index]
        for index, stage in enumerate(strategy.stages)
        if node is None or node in chain(*stage.replicas)
    }
    for index, stage_templates in selected.items():
        stage = strategy.stages[index]
        for template in stage_templates:
            for phase, instructions in template.phases.items() if not stage.is_resident else ():
                template.phases[phase] = _delay_flush_waits(_advance_gathers(instructions))
        select_yields(stage_templates)
        for template in stage_templates:
            slice_template(graph, template, slicing, slices, stage.width > 1)
            lay_out_template(template)
            template.sparse_tables = find_sparse_tables(template, batch_tokens)
    return selected


def _list_task_phases(stage: Stage, mode: Mode) -> tuple[Phase, ...]:
    return tuple(Phase)[: 2 + stage.defer_weight_gradients if mode is Mode.TRAINING else 1]


class _Lowerer:
    """Emits each pass for all of its shards together, so all ranks agree on the transfer order."""

    def __init__(
        self,
        graph: Graph,
        strategy: Strategy,
        budget: TokenBudget,
        templates: list[list[Template]],
        defers_sums: bool,
    ) -> None:
        self._graph = graph
        self._stages = strategy.stages
        self._templates = templates
        self._budget = budget
        self._dataflow = Dataflow(graph, templates, budget)
        self._splits = [split for stage in strategy.stages for split in stage.splits]
        stops = accumulate(len(stage.splits) for stage in strategy.stages)
        self._operators = [
            range(stop - len(stage.splits), stop)
            for stage, stop in zip(strategy.stages, stops, strict=True)
        ]
        self._rounds: list[list[_Round]] = []
        for operator, split in zip(graph.operators, self._splits, strict=True):
            self._rounds.append([])
            for tile in list_tiles(operator, split, budget, defers_sums):
                passes = zip(
                    *(graph.list_passes(operator, shard) for shard, _ in tile), strict=True
                )
                self._rounds[-1] += [list(zip(tile, same, strict=True)) for same in passes]
        self._recomputed_by: dict[Tensor, int] = {}

    def run(self, mode: Mode) -> None:
        for stage, operators in enumerate(self._operators):
            for operator in operators:
                rounds = self._select_rounds(operator, [Phase.FORWARD])
                rounds = [r for r in rounds if mode is Mode.TRAINING or not r[0][1].is_gradient]
                self._emit_operator(stage, operator, rounds, Phase.FORWARD)
                self._declare_memory(stage, operator)
        for stage in reversed(range(len(self._stages))) if mode is Mode.TRAINING else ():
            self._emit_backward(stage)

    def _declare_memory(self, stage: int, index: int) -> None:
        """Record what operator number `index` needs besides its tensors and parameters."""
        operator = self._graph.operators[index]
        for shard, rank in dict.fromkeys(p for shards in self._rounds[index] for p, _ in shards):
            template = self._templates[stage][rank]
            row_count = self._budget.get_capacity(shard.tokens.start, shard.tokens.stop)
            workspace_bytes = operator.get_workspace_bytes(shard, row_count)
            template.workspace_bytes = max(template.workspace_bytes, workspace_bytes)
            if self._stages[stage].resident_weights:
                template.preparations |= {p.shard: p for p in operator.list_preparations(shard)}

    def _emit_backward(self, stage: int) -> None:
        self._recomputed_by = {
            tensor: operator
            for operator in self._operators[stage]
            if self._splits[operator].recompute
            for tensor in self._list_forward_writes(operator)
        }
        is_deferred = self._stages[stage].defer_weight_gradients
        phases = [Phase.INPUT_GRADIENT] + [Phase.WEIGHT_GRADIENT] * (not is_deferred)
        for operator in reversed(self._operators[stage]):
            self._emit_operator(stage, operator, self._select_rounds(operator, phases), phases[0])
        for operator in reversed(self._operators[stage]) if is_deferred else ():
            rounds = self._select_rounds(operator, [Phase.WEIGHT_GRADIENT])
            # Micro-batches share a lane's scratch, so the operands of a joint pass cannot be there.
            joint_rounds = [shards for shards in rounds if shards[0][1].run_many]
            self._emit_recomputation(stage, joint_rounds, Phase.INPUT_GRADIENT)
        for operator in reversed(self._operators[stage]) if is_deferred else ():
            rounds = self._select_rounds(operator, [Phase.WEIGHT_GRADIENT])
            # Each matrix of an operator can end a piece, and is flushed before the next one.
            for _, matrix_rounds in groupby(rounds, lambda shards: shards[0][1].accumulators):
                self._emit_operator(stage, operator, list(matrix_rounds), Phase.WEIGHT_GRADIENT)

    def _select_rounds(self, operator: int, phases: list[Phase]) -> list[_Round]:
        return [shards for shards in self._rounds[operator] if shards[0][1].phase in phases]

    def _list_forward_writes(self, operator: int) -> set[Tensor]:
        rounds = self._select_rounds(operator, [Phase.FORWARD])
        return {write.tensor for shards in rounds for _, work in shards for write in work.writes}

    def _emit_recomputation(self, stage: int, rounds: list[_Round], phase: Phase) -> None:
        """Repeat the forward passes of the unsaved tensors that `rounds` read."""
        for access in (access for shards in rounds for access in shards[0][1].reads):
            if (producer := self._recomputed_by.get(access.tensor)) is not None:
                for tensor in self._list_forward_writes(producer):
                    del self._recomputed_by[tensor]
                    self._dataflow.discard_tensor(tensor)
                forward = [
                    shards
                    for shards in self._select_rounds(producer, [Phase.FORWARD])
                    if shards[0][1].writes or shards[0][1].modifies_first_read
                ]
                self._emit_operator(stage, producer, forward, phase)

    def _emit_operator(self, stage: int, operator: int, rounds: list[_Round], phase: Phase) -> None:
        self._emit_recomputation(stage, rounds, phase)
        templates = self._templates[stage]
        options = self._stages[stage]
        work = [(placed.rank, work) for shards in rounds for placed, work in shards]
        weights = _build_uses(
            ((rank, shard) for rank, w in work for shard in w.weights),
            options.resident_weights,
            attrgetter("encoding"),
        )
        accumulators = _build_uses(
            ((rank, shard) for rank, w in work for shard in w.accumulators),
            options.resident_accumulators,
            attrgetter("accumulator_encoding"),
        )
        for (rank, shard), use in weights.items():
            if use.buffer:
                templates[rank].phases[phase].append(Gather(use))
            else:
                templates[rank].resident_weights[shard] = None
        for (rank, shard), use in accumulators.items():
            if use.buffer:
                templates[rank].phases[phase].append(Clear(use))
            else:
                templates[rank].resident_accumulators[shard] = None
        for shards in rounds:
            self._emit_round(stage, operator, shards, phase, weights, accumulators)
        for (rank, _), use in accumulators.items():
            templates[rank].phases[phase].append(Flush(use))
        for template in templates if accumulators and phase == Phase.WEIGHT_GRADIENT else ():
            template.phases[phase].append(Yield())

    def _emit_round(
        self,
        stage: int,
        operator: int,
        shards: _Round,
        phase: Phase,
        weights: dict[tuple[int, ParameterShard], ParameterUse],
        accumulators: dict[tuple[int, ParameterShard], ParameterUse],
    ) -> None:
        dataflow = self._dataflow
        pending = defaultdict[int, PendingInstructions](PendingInstructions)
        results = []
        for (shard, rank), work in shards:
            location = Location(stage, rank)
            reads = tuple(dataflow.resolve_read(r, location, phase, pending) for r in work.reads)
            term_paths = self._graph.list_term_paths(self._graph.operators[operator], work)
            writes = [
                write._replace(path=term_path + write.path) if term_path else write
                for write, term_path in zip(work.writes, term_paths, strict=True)
            ]
            if work.is_identity:
                results.append((location, writes, reads * len(writes)))
                continue
            reads = tuple(
                dataflow.convert_view(view, work.get_encoding(read.tensor), pending[rank].before)
                for read, view in zip(work.reads, reads, strict=True)
            )
            compute = Compute(
                operator,
                work,
                shard,
                reads,
                tuple(weights[rank, weight] for weight in work.weights),
                tuple(
                    dataflow.allocate_view(
                        write.region, work.get_encoding(write.tensor, write.path)
                    )
                    for write in writes
                ),
                tuple(accumulators[rank, accumulator] for accumulator in work.accumulators),
            )
            pending[rank].before.append(compute)
            results.append((location, writes, compute.writes))
        for rank, instructions in pending.items():
            self._templates[stage][rank].phases[phase] += instructions.before + instructions.after
        for location, writes, views in results:
            for write, view in zip(writes, views, strict=True):
                dataflow.record_write(write.tensor, write.path, view, location, phase)


def _build_uses(
    keys: Iterable[tuple[int, ParameterShard]],
    resident: bool,
    get_encoding: Callable[[Parameter], Encoding],
) -> dict[tuple[int, ParameterShard], ParameterUse]:
    def allocate_buffer(shard: ParameterShard) -> Buffer:
        encoding = get_encoding(shard.parameter)
        return Buffer(shard.region, encoding, shard.region.get_size_bytes(encoding))

    return {
        (rank, shard): ParameterUse(shard, None if resident else allocate_buffer(shard))
        for rank, shard in keys
    }


def _advance_gathers(instructions: list[Instruction]) -> list[Instruction]:
    """Move each Gather up to where the previous one was, so that it overlaps that operator."""
    gathers = (instruction for instruction in instructions if isinstance(instruction, Gather))
    result: list[Instruction] = [gather for _, gather in zip(range(1), gathers, strict=False)]
    for instruction in instructions:
        if advanced := next(gathers, None) if isinstance(instruction, Gather) else instruction:
            result.append(advanced)
    return result


def _delay_flush_waits(instructions: list[Instruction]) -> list[Instruction]:
    """Await each temporary accumulator after the next one's Flush, so that sending overlaps."""
    result: list[Instruction] = []
    waits: list[Instruction] = []
    for instruction in instructions:
        result.append(instruction)
        if isinstance(instruction, Flush) and instruction.use.buffer:
            result += waits
            waits = [WaitFlush(instruction.use)]
    return result + waits
