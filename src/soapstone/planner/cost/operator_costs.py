"""The costs of split operators, and of the changes of distribution between them."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import product
from typing import NamedTuple

import numpy as np

from soapstone.graph.operator import Cost, Operator, Pass, Shard
from soapstone.graph.tensor import Tensor
from soapstone.kernels.int8.packed_weights import count_weight_bytes
from soapstone.planner.cost import rates
from soapstone.planner.cost.distributions import (
    Distribution,
    get_distribution,
    measure_redistribution,
)
from soapstone.planner.cost.hardware import Floats, Hardware
from soapstone.planner.cost.structure import GraphStructure
from soapstone.planner.effort import Effort, Operation
from soapstone.planner.workload import get_fill, get_lookup_table
from soapstone.program.shards import TokenBudget
from soapstone.spec.job import Job
from soapstone.spec.plan import Phase, Split


class Costs(NamedTuple):
    """One micro-batch on the busiest rank of a replica of reference nodes. All fields add up.

    The transfers are those between ranks, which wait for each other `round_count` times. A slot
    holds `saved_bytes` after the forward phase, and `deferred_bytes` after the input gradient.
    `weight_bytes`, `gradient_bytes` and `shard_elements` omit the table of row look-ups.
    `regathered_bytes` are the weights that the backward phase reads.
    """

    forward_seconds: float = 0.0
    input_gradient_seconds: float = 0.0
    weight_gradient_seconds: float = 0.0
    useful_seconds: float = 0.0  # Of all ranks: the kernels alone.
    recomputed_seconds: float = 0.0  # Of all ranks.
    merged_seconds: float = 0.0  # What a batch of weight gradients spends only once.
    forward_bytes: float = 0.0
    backward_bytes: float = 0.0
    message_count: float = 0.0
    round_count: float = 0.0
    saved_bytes: float = 0.0
    deferred_bytes: float = 0.0
    scratch_bytes: float = 0.0  # A stage needs the maximum, not the sum.
    resident_weight_bytes: float = 0.0
    resident_accumulator_bytes: float = 0.0
    weight_bytes: float = 0.0
    regathered_bytes: float = 0.0
    gradient_bytes: float = 0.0
    shard_elements: float = 0.0
    parameter_elements: float = 0.0  # Of all ranks, each element once.
    parameter_count: float = 0.0

    @property
    def compute_seconds(self) -> float:
        """The time of all phases with free transfers."""
        return self.forward_seconds + self.input_gradient_seconds + self.weight_gradient_seconds


class Use(NamedTuple):
    """A read or write by all shards of a pass."""

    phase: Phase
    distribution: Distribution


@dataclass(frozen=True, eq=False)
class OperatorProfile:
    """A split operator: its `costs` without inputs and output, and the seconds of each rank.

    Tensors are keyed by their index in (*inputs, output), and gradients by its complement ~index.
    """

    split: Split
    costs: Floats
    rank_seconds: Floats
    reads: Mapping[int | Tensor, list[Use]]
    writes: Mapping[int | Tensor, list[Use]]


class OperatorCosts:
    """`Costs`, as arrays, for micro-batches of `tokens`. Like operators share cache entries."""

    def __init__(
        self, job: Job, structure: GraphStructure, hardware: Hardware, tokens: int, effort: Effort
    ) -> None:
        self._job = job
        self._structure = structure
        self._hardware = hardware
        self._effort = effort
        self.budget = TokenBudget(job, tokens)
        self.fill = get_fill(job, tokens)
        self._get_pass_seconds = cache(self._compute_pass_seconds)
        self._profiles: dict[Hashable, OperatorProfile] = {}
        self._outputs: dict[Hashable, Floats] = {}

    def get_profile(self, index: int, split: Split) -> OperatorProfile:
        """Return the profile of operator `index` under `split`."""
        key = (self._structure.kinds[index], split)
        if (profile := self._profiles.get(key)) is None:
            self._effort.add(Operation.PROFILE_SHARD, 2 + len(split.ranks))
            profile = self._build_profile(self._structure.operators[index], split)
            self._profiles[key] = profile
        return profile

    def list_costs(self, start: int, splits: Sequence[Split]) -> Floats:
        """Return a row for each operator of a stage, with its output's way within the stage."""
        self._effort.add(Operation.SUM_OPERATOR, len(splits))
        profiles = {i: self.get_profile(i, split) for i, split in enumerate(splits, start)}
        outputs = [self.get_output_costs(index, profiles) for index in profiles]
        return np.add(outputs, [profile.costs for profile in profiles.values()], dtype=np.float64)

    def get_output_costs(self, index: int, profiles: Mapping[int, OperatorProfile]) -> Floats:
        """Return the costs of operator `index`'s output, for its consumers in `profiles`."""
        structure = self._structure
        producer = profiles[index]
        key = (structure.roles[index], producer, *map(profiles.get, structure.consumers[index]))
        if (costs := self._outputs.get(key)) is None:
            self._effort.add(Operation.MEASURE_EDGE)
            costs = self._outputs[key] = np.zeros(len(Costs._fields))
            if output := structure.operators[index].output:
                own = len(structure.producers[index])
                reads, gradient_writes = self.list_consumer_uses(index, profiles)
                reads += producer.reads[own]
                costs += self._measure_tensor(output, producer.writes[own], reads, producer.split)
                costs += self._measure_value(output.gradient, gradient_writes, producer.reads[~own])
        return costs

    def list_consumer_uses(
        self, index: int, profiles: Mapping[int, OperatorProfile]
    ) -> tuple[list[Use], list[Use]]:
        """Return how `profiles` read the output of operator `index`, and write its gradient."""
        reads: list[Use] = []
        writes: list[Use] = []
        for consumer in self._structure.consumers[index]:
            if profile := profiles.get(consumer):
                key = self._structure.producers[consumer].index(index)
                reads += profile.reads[key]
                writes += profile.writes[~key]
        return reads, writes

    def _measure_tensor(
        self, tensor: Tensor, writes: list[Use], reads: list[Use], split: Split
    ) -> Floats:
        """A tensor that `split` recomputes is two values: one for each direction."""
        if not split.recompute or writes[0].phase != Phase.FORWARD:
            return self._measure_value(tensor, writes, reads)
        forward = [use for use in reads if use.phase == Phase.FORWARD]
        backward = [use for use in reads if use.phase != Phase.FORWARD]
        repeated = [use._replace(phase=Phase.INPUT_GRADIENT) for use in writes]
        costs = self._measure_value(tensor, writes, forward)
        return costs + self._measure_value(tensor, repeated, backward)

    def _measure_value(self, tensor: Tensor, writes: list[Use], reads: list[Use]) -> Floats:
        byte_counts = [0.0, 0.0]  # Forward and backward.
        seconds = [0.0, 0.0]
        message_count = round_count = 0.0
        first_phases = {use.distribution: use.phase for use in writes}
        last_phases = dict(first_phases)
        buffers: dict[Distribution, Distribution] = {}
        for phase, read in sorted(reads, key=lambda use: use.phase) if writes else ():
            if read not in buffers:
                buffers[read] = writes[0].distribution
                for _, written in writes:
                    elements, messages, _, _ = measure_redistribution(written, read)
                    size = 4 if written.is_partial else self._structure.graph.get_sent_bytes(tensor)
                    # A piece is copied or added on one side: a read and a write of four bytes.
                    copied = elements + (len(writes) > 1) * read.element_count
                    work = rates.get_memory_work(8 * self.fill * copied, messages, 2 * messages)
                    seconds[phase > 0] += self._hardware.get_seconds(work)
                    byte_counts[phase > 0] += self.fill * size * elements
                    message_count += messages
                    if messages:
                        round_count += 1
                        buffers[read] = read
                        first_phases.setdefault(read, phase)
            last_phases[buffers[read]] = phase
        stored_bytes = self._structure.graph.get_stored_encoding(tensor).element_bytes
        sizes = {buffer: stored_bytes * buffer.element_count for buffer in last_phases}
        saved = [b for b in sizes if first_phases[b] == Phase.FORWARD != last_phases[b]]
        deferred = [b for b in sizes if last_phases[b] == Phase.WEIGHT_GRADIENT != first_phases[b]]
        costs = Costs(
            forward_seconds=seconds[0],
            input_gradient_seconds=seconds[1],
            forward_bytes=byte_counts[0],
            backward_bytes=byte_counts[1],
            message_count=message_count,
            round_count=round_count,
            saved_bytes=sum(map(sizes.__getitem__, saved)),
            deferred_bytes=sum(map(sizes.__getitem__, deferred)),
            scratch_bytes=sum(size for buffer, size in sizes.items() if buffer not in saved),
        )
        return np.array(costs)

    def _build_profile(self, operator: Operator, split: Split) -> OperatorProfile:
        degrees = split.feature_degrees or (1,) * len(operator.dimensions)
        cuts = [d.cut(degree) for d, degree in zip(operator.dimensions, degrees, strict=True)]
        ranges = self.budget.cut(range(self.budget.tokens), split.token_degree)
        shards = (Shard(r, self.budget.tokens, f) for r, f in product(ranges, product(*cuts)))
        rounds = list(zip(*map(operator.list_passes, shards), strict=True))
        keys: dict[Tensor, int] = {}
        for key, tensor in reversed(list(enumerate((*operator.inputs, operator.output)))):
            keys |= {tensor: key, tensor.gradient: ~key} if tensor else {}
        reads: dict[int | Tensor, list[Use]] = defaultdict(list)
        writes: dict[int | Tensor, list[Use]] = defaultdict(list)
        for passes in rounds:
            phase = passes[0].phase
            for uses, field in ((reads, "reads"), (writes, "writes")):
                for accesses in zip(*(getattr(work, field) for work in passes), strict=False):
                    distribution = get_distribution(zip(split.ranks, accesses, strict=True))
                    listed = uses[keys.get(accesses[0].tensor, accesses[0].tensor)]
                    listed.append(Use(phase, distribution))
                    if split.recompute and phase == Phase.FORWARD and uses is reads:
                        listed.append(Use(Phase.INPUT_GRADIENT, distribution))
        private = np.zeros(len(Costs._fields))
        for name, written in writes.items():
            if isinstance(name, Tensor):
                private += self._measure_tensor(name, written, reads[name], split)
        tile_fraction = min(1.0, (operator.tile_tokens or np.inf) / len(ranges[0]))
        private[Costs._fields.index("scratch_bytes")] *= tile_fraction
        kernels, rank_seconds = self._measure_kernels(split, rounds)
        costs = private + kernels + self._measure_parameters(operator, split, rounds)
        return OperatorProfile(split, costs, rank_seconds, reads, writes)

    def _compute_pass_seconds(self, cost: Cost) -> float:
        seconds = self._hardware.get_seconds(rates.get_kernel_work(cost, self._job, self.fill))
        memory_gb_s = self._hardware.reference.memory_gb_s or np.inf
        return max(seconds, cost.memory_bytes / 1e9 / memory_gb_s)

    def _measure_kernels(
        self, split: Split, rounds: list[tuple[Pass, ...]]
    ) -> tuple[Costs, Floats]:
        seconds = np.zeros((len(Phase), max(split.ranks) + 1))
        call_seconds = self._hardware.get_seconds(rates.get_memory_work(0))
        merged = np.zeros(max(split.ranks) + 1)
        for passes in rounds:
            for rank, work in zip(split.ranks, passes, strict=True):
                pass_seconds = 0.0 if work.is_identity else self._get_pass_seconds(work.cost)
                seconds[work.phase, rank] += pass_seconds
                if work.run_merged:
                    arithmetic = work.cost._replace(memory_bytes=0)
                    merged[rank] += pass_seconds - self._get_pass_seconds(arithmetic)
        call_count = len(split.ranks) * sum(not passes[0].is_identity for passes in rounds)
        useful_seconds = seconds.sum() - call_count * call_seconds
        repeated = split.recompute * seconds[Phase.FORWARD]
        seconds[Phase.INPUT_GRADIENT] += repeated
        costs = Costs(*np.r_[seconds.max(axis=1), useful_seconds, repeated.sum(), merged.max()])
        return costs, seconds.sum(axis=0)

    def _measure_parameters(
        self, operator: Operator, split: Split, rounds: list[tuple[Pass, ...]]
    ) -> Floats:
        graph = self._structure.graph
        costs = np.zeros(len(Costs._fields))
        placed = [pair for passes in rounds for pair in zip(split.ranks, passes, strict=True)]
        shards = {(rank, shard) for rank, work in placed for shard in work.weights}
        reread = {s.parameter for _, work in placed if work.phase for s in work.weights}
        packed_bytes = {
            shard.parameter: count_weight_bytes(packing) / shard.region.element_count
            for work, *_ in rounds
            for shard, packing in zip(work.weights, work.packings, strict=False)
        }
        for parameter in operator.parameters:
            counts = Counter[int]()
            for rank, shard in shards:
                counts[rank] += shard.region.element_count * (shard.parameter is parameter)
            count = max(counts.values())
            is_sent = operator.inputs != () or parameter is not get_lookup_table(graph)
            weight_bytes = is_sent * count * graph.get_sent_bytes(parameter)
            costs += Costs(
                resident_weight_bytes=count * packed_bytes.get(parameter, 4),
                resident_accumulator_bytes=parameter.gradient_format.element_bytes * count,
                weight_bytes=weight_bytes,
                regathered_bytes=weight_bytes * ((parameter in reread) + split.recompute),
                gradient_bytes=is_sent * count * rates.get_packed_bytes(parameter),
                shard_elements=is_sent * count,
                parameter_elements=is_sent * parameter.region.element_count,
                parameter_count=1,
            )
        return costs
