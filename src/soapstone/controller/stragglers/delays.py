"""Measures how long a step waited for each part of each node (journal/slow-parts.md).

A part is slow if it takes several times as long as the same part of the job's other nodes. Only a
part that no other node shares is compared with its earlier steps, so a common slowdown marks none.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping
from enum import StrEnum
from math import inf
from statistics import median_high, median_low
from typing import NamedTuple

from soapstone.controller.nodes.calibration import MAX_STRAGGLER_SHARE, NodeWork
from soapstone.controller.nodes.speeds import MIN_SLOWDOWN_FACTOR
from soapstone.protocol.messages import StepStored
from soapstone.protocol.speed import Speed, Speeds
from soapstone.spec.cluster import Node
from soapstone.spec.units import format_seconds
from soapstone.spec.waits import WaitReason

MIN_DELAY_SECONDS = 0.05
MIN_DELAY_FRACTION = 0.1
"""A delay below either limit, in seconds or as a fraction of the step, is ignored."""

MIN_WRITE_SLOWDOWN_FACTOR = 2.0
"""Both holders write the same bytes, so disks are compared more precisely than other parts."""

SEVERE_FACTOR = 5.0
SEVERE_STEP_FACTOR = 1.5
"""A delay is severe if its part, or the whole step, takes these multiples of the usual time.

A part that is ten times slower can seem half as slow, since its timing includes other work.
"""

PROFILE_LINK_FRACTION = 0.5
"""A healthy link carries a copy at no less than this fraction of the rate measured at join."""

MAX_LINK_SUSPECT_COUNT = 4
"""Slow copies with more ends have a common cause, such as an uplink."""

MIN_BASELINE_COUNT = 3
MAX_BASELINE_COUNT = 21
_MIN_EXPECTED_SECONDS = 1e-3


class Part(StrEnum):
    """A part of a node that a step can wait for. The values appear in a job's status."""

    CPU = "CPU"
    LINK = "link"
    DISK_WRITES = "disk writes"
    DISK_READS = "disk reads"
    TOKEN_READS = "token reads"


class Delay(NamedTuple):
    """`part` of node `name` took `factor` times as long as expected, and cost a step `seconds`.

    The planner can simulate `speed`, but not `wait_seconds` of the delay. `peers` are the other
    ends of a link's slow transfers. Unless the delay `is_certain`, the cause may be a peer, or
    common to all nodes.
    """

    name: str
    part: Part
    factor: float
    seconds: float
    description: str
    wait_seconds: float = 0.0
    speed: Speed = Speed()
    peers: frozenset[str] = frozenset()
    is_certain: bool = True
    is_severe: bool = False


class _Timing(NamedTuple):
    """The `seconds` for an `amount` of work, in any unit."""

    seconds: float
    amount: float

    @property
    def unit_seconds(self) -> float:
        return self.seconds / self.amount


class _Transfer(NamedTuple):
    """The second copy of `owner`. `timing` excludes the disks, and `rate` is a lower bound."""

    owner: str
    holder: str
    timing: _Timing
    remote_seconds: float
    local_seconds: float
    byte_count: int
    rate: float


class _Reference(NamedTuple):
    """Normal work takes no longer than `seconds`, or than `unit_seconds` for each unit."""

    seconds: float
    unit_seconds: float

    def compute_expected_seconds(self, amount: float) -> float:
        return max(self.seconds, self.unit_seconds * amount, _MIN_EXPECTED_SECONDS)


class DelayMeter:
    """Measures the steps of one job. A baseline has the timings of a part's last normal steps."""

    def __init__(self) -> None:
        self._baselines: dict[Part, deque[_Timing]] = defaultdict(
            lambda: deque(maxlen=MAX_BASELINE_COUNT)
        )
        self._step_seconds: deque[float] = deque(maxlen=MAX_BASELINE_COUNT)

    @property
    def usual_step_seconds(self) -> float | None:
        """The median time of the last steps without a delay, if there are enough."""
        has_enough = len(self._step_seconds) >= MIN_BASELINE_COUNT
        return median_high(self._step_seconds) if has_enough else None

    @property
    def usual_cpu_rate(self) -> float | None:
        """The compute rate of a job's only worker with whole cores, relative to its profile."""
        baseline = self._get_baseline(Part.CPU)
        return 1 / baseline.unit_seconds if baseline else None

    def clear_baseline(self, part: Part) -> None:
        """Take the next timings of `part` as normal."""
        self._baselines.pop(part, None)
        self._step_seconds.clear()

    def measure_step(
        self,
        reports: Mapping[str, StepStored],
        step_seconds: float,
        nodes: Mapping[str, Node],
        speeds: Speeds,
        spare_gflops: float = 0.0,
    ) -> list[Delay]:
        """Return the delays of the step with the workers' `reports`, the longest first.

        `speeds` are the workers' recent speeds, relative to their profiles in `nodes`. A worker
        that was slow when it joined is slow beside the idle nodes' `spare_gflops` for each core.
        """
        works = [report.work for report in reports.values()]
        commit_seconds = _compute_commit_wait(reports.values(), step_seconds)
        read_seconds = max(work.wait_seconds.get(WaitReason.SAMPLES, 0.0) for work in works)
        cpu_delays = self._measure_cpus(reports, step_seconds, nodes, speeds, spare_gflops)
        link_seconds = max(commit_seconds, step_seconds - (self.usual_step_seconds or 0.0))
        delays = [
            *self._compare_nodes(Part.DISK_WRITES, _list_writes(reports), commit_seconds),
            *self._compare_nodes(Part.DISK_READS, _list_replays(reports), commit_seconds),
            *self._compare_nodes(Part.TOKEN_READS, _list_token_reads(reports), read_seconds),
            *self._measure_transfers(reports, nodes, cpu_delays, commit_seconds, link_seconds),
            *_measure_receive_rates(reports, nodes, speeds, link_seconds),
        ]
        merged: dict[tuple[str, Part], Delay] = {(n, Part.CPU): d for n, d in cpu_delays.items()}
        for delay in delays:  # A slow CPU slows the node's other parts.
            key = (delay.name, Part.CPU if delay.name in cpu_delays else delay.part)
            first = merged.get(key, delay)
            merged[key] = first._replace(
                seconds=max(first.seconds, delay.seconds),
                wait_seconds=max(first.wait_seconds, delay.wait_seconds),
                is_certain=first.is_certain or delay.is_certain,
            )
        min_seconds = max(MIN_DELAY_SECONDS, MIN_DELAY_FRACTION * step_seconds)
        is_step_slow = step_seconds > SEVERE_STEP_FACTOR * (self.usual_step_seconds or inf)
        delays = [
            delay._replace(is_severe=is_step_slow or delay.factor > SEVERE_FACTOR)
            for delay in merged.values()
            if delay.seconds > min_seconds
        ]
        if not delays and any(work.step_seconds for work in works):
            self._step_seconds.append(step_seconds)
        return sorted(delays, key=lambda delay: -delay.seconds)

    def _get_baseline(self, part: Part) -> _Reference | None:
        timings = self._baselines[part]
        return _build_reference(timings, 0.5) if len(timings) >= MIN_BASELINE_COUNT else None

    def _compare_nodes(
        self, part: Part, timings: Mapping[str, _Timing], max_seconds: float
    ) -> Iterator[Delay]:
        """Yield the slow ones of `timings`, by node. The step waited at most `max_seconds`."""
        has_peers = len(timings) > 1
        reference = _build_reference(timings.values(), 0.5) if has_peers else None
        reference = reference or self._get_baseline(part)
        min_factor = MIN_WRITE_SLOWDOWN_FACTOR if part is Part.DISK_WRITES else MIN_SLOWDOWN_FACTOR
        for name, timing in timings.items():
            expected = reference.compute_expected_seconds(timing.amount) if reference else inf
            if timing.seconds <= min_factor * expected:
                self._baselines[part].extend([timing] * (not has_peers))
                continue
            seconds = min(timing.seconds - expected, max_seconds)
            description = (
                f"the {part} of {name} take {format_seconds(timing.seconds)} "
                f"instead of {format_seconds(expected)}"
            )
            factor = timing.seconds / expected
            # Workers read different sources, and the same position reads a slow one in each step.
            is_certain = has_peers and part is not Part.TOKEN_READS
            yield Delay(name, part, factor, seconds, description, seconds, is_certain=is_certain)

    def _measure_cpus(
        self,
        reports: Mapping[str, StepStored],
        step_seconds: float,
        nodes: Mapping[str, Node],
        speeds: Speeds,
        spare_gflops: float,
    ) -> dict[str, Delay]:
        """Return the workers with slow CPUs.

        `speeds` lag behind a recovery, and a step's rates can be lower bounds, so both count. They
        excuse as much preemption as traffic can have caused, but beyond that the clock counts.
        """
        works = {
            name: NodeWork.sum_steps(nodes[name], step_seconds, [report.work])
            for name, report in reports.items()
            if report.work.gflop_per_core > 0 and report.work.busy_seconds > 0
        }
        if not works:
            return {}
        rates = {name: work.compute_rate() for name, work in works.items()}
        shares = {name: work.cpu_seconds / work.busy_seconds for name, work in works.items()}
        has_peers = len(works) > 1
        usual_rate = median_high(rates.values()) if has_peers else self.usual_cpu_rate
        usual_share = median_high(shares.values())
        min_share = MAX_STRAGGLER_SHARE * median_high(work.cpu_share for work in works.values())
        # Small tasks, such as an embedding's, run below the cost model's rate on any node.
        normal_seconds = median_low(work.busy_seconds for work in works.values()) / 2
        delays = {}
        for name, report in reports.items():
            cpu = speeds.get(name, Speed()).cpu
            factor = 1.0
            if (work := works.get(name)) is None:
                if cpu > MAX_STRAGGLER_SHARE:
                    continue
                # A worker that has lost its share still updates its chunks.
                factor = usual_share / (report.work.idle_cpu_share or usual_share)
            elif usual_rate and has_peers:
                cpu = max(cpu, rates[name] / usual_rate)
                factor = usual_share / shares[name] if work.cpu_share < min_share else 1.0
            elif usual_rate and not work.is_rate_hidden:
                cpu = rates[name] / usual_rate
                factor = 1 / shares[name] if cpu < MAX_STRAGGLER_SHARE else 1.0
            is_preempted = factor > 1
            factor, reference = max(factor, 1 / cpu), "its usual speed"
            if is_outpaced := spare_gflops > MIN_SLOWDOWN_FACTOR * nodes[name].gflops_per_core:
                factor *= spare_gflops / nodes[name].gflops_per_core
                reference = "the idle nodes' speed"
            if factor > MIN_SLOWDOWN_FACTOR:
                seconds = work.busy_seconds if work else step_seconds
                seconds -= max(seconds / factor, 0.0 if is_preempted else normal_seconds)
                description = f"the CPU of {name} computes at {1 / factor:.0%} of {reference}"
                delay = Delay(name, Part.CPU, factor, min(seconds, step_seconds), description)
                is_certain = has_peers or is_outpaced or work is None
                delays[name] = delay._replace(speed=Speed(cpu), is_certain=is_certain)
            elif work and not has_peers:
                self._baselines[Part.CPU].append(_Timing(work.cpu_share, rates[name]))
        return delays

    def _measure_transfers(
        self,
        reports: Mapping[str, StepStored],
        nodes: Mapping[str, Node],
        cpu_delays: Mapping[str, Delay],
        commit_seconds: float,
        link_seconds: float,
    ) -> Iterator[Delay]:
        """Yield the links that delay second copies. A worker's link also carries its payloads."""
        transfers = _list_transfers(reports, nodes)
        if not transfers:
            return
        # One link can slow two of three transfers.
        reference = _build_reference([transfer.timing for transfer in transfers], 0.25)
        slow = _select_slow_transfers(transfers, reference)
        has_peers = bool(slow)
        if not has_peers and (baseline := self._get_baseline(Part.LINK)):
            slow = _select_slow_transfers(transfers, baseline)
        if not slow:
            self._baselines[Part.LINK].append(_estimate_healthy_timing(transfers, nodes))
            return
        suspects = _find_slow_ends(slow, transfers, reports, cpu_delays)
        has_common_end = any(len(own) == len(slow) for own in suspects.values())
        is_limited = 2 * len(slow) <= len(transfers) and len(suspects) <= MAX_LINK_SUSPECT_COUNT
        for name, own in suspects.items() if has_common_end or is_limited else ():
            transfer = max(own, key=lambda transfer: transfer.remote_seconds)
            peers = frozenset(end for item in own for end in (item.owner, item.holder)) - {name}
            excess_seconds = transfer.remote_seconds - slow[transfer]
            seconds = wait_seconds = min(excess_seconds, commit_seconds)
            if name in reports:
                payload_ratio = sum(reports[name].work.sent_bytes.values()) / transfer.byte_count
                seconds = min(excess_seconds * (1 + payload_ratio), link_seconds)
            rate = transfer.byte_count / transfer.remote_seconds
            others = sorted(peers & suspects.keys())
            link = f"between {name} and {others[0]}" if others else f"of {name}"
            yield Delay(
                name,
                Part.LINK,
                transfer.remote_seconds / slow[transfer],
                seconds,
                f"the link {link} carries less than {rate / 1e6:.3g} MB/s",
                wait_seconds,
                _build_link_speed(nodes[name], rate),
                peers,
                is_certain=has_peers and not others,
            )


def _compute_commit_wait(reports: Iterable[StepStored], step_seconds: float) -> float:
    """Return the part of `step_seconds`, the time between commits, that the commit has caused.

    Workers report their wait for a commit up to two steps later.
    """
    waits = [
        (r.work.step_seconds, r.work.wait_seconds.get(WaitReason.COMMIT, 0.0)) for r in reports
    ]
    return max(max(wait, step_seconds - seconds + wait) for seconds, wait in waits)


def _build_reference(timings: Iterable[_Timing], quantile: float) -> _Reference:
    columns = zip(*((timing.seconds, timing.unit_seconds) for timing in timings), strict=True)
    return _Reference(*(sorted(values)[int(quantile * (len(values) - 1))] for values in columns))


def _build_link_speed(node: Node, bytes_per_second: float) -> Speed:
    return Speed(link=min(1.0, 8e-9 * bytes_per_second / node.network_gbit_s))


def _merge_streams(streams: Iterable[tuple[Mapping[str, float], int]]) -> dict[str, _Timing]:
    """Return each holder's timing for concurrent `streams` of (seconds by holder, byte count)."""
    timings: dict[str, _Timing] = {}
    for seconds_by_holder, byte_count in streams:
        for name, seconds in seconds_by_holder.items() if byte_count else ():
            earlier = timings.get(name, _Timing(0.0, 0))
            timings[name] = _Timing(max(seconds, earlier.seconds), byte_count + earlier.amount)
    return timings


def _list_writes(reports: Mapping[str, StepStored]) -> dict[str, _Timing]:
    return _merge_streams((r.disk_seconds, r.stored_bytes) for r in reports.values())


def _list_replays(reports: Mapping[str, StepStored]) -> dict[str, _Timing]:
    return _merge_streams((r.replay_seconds, r.replayed_bytes) for r in reports.values())


def _list_token_reads(reports: Mapping[str, StepStored]) -> dict[str, _Timing]:
    return {
        name: _Timing(report.work.read_seconds, report.work.read_sample_count)
        for name, report in reports.items()
        if report.work.read_sample_count
    }


def _list_transfers(
    reports: Mapping[str, StepStored], nodes: Mapping[str, Node]
) -> list[_Transfer]:
    """Return the second copies. An amount is the holder's bytes over the workers' planned rate."""
    received = _merge_streams(
        ({h: s for h, s in report.store_seconds.items() if h != owner}, report.stored_bytes)
        for owner, report in reports.items()
    )
    transfers = []
    for owner, report in reports.items():
        store_seconds = report.store_seconds
        total_seconds = max(sum(store_seconds.values()), _MIN_EXPECTED_SECONDS)
        disk_seconds = defaultdict(float, report.disk_seconds)
        for holder in store_seconds.keys() - {owner} if report.stored_bytes else ():
            gbit_s = min(nodes[name].network_gbit_s for name in (owner, holder) if name in reports)
            seconds = max(0.0, total_seconds - max(disk_seconds[owner], disk_seconds[holder]))
            transfer = _Transfer(
                owner,
                holder,
                _Timing(seconds, received[holder].amount / gbit_s),
                remote_seconds=store_seconds[holder] - disk_seconds[holder],
                local_seconds=store_seconds.get(owner, 0.0) - disk_seconds[owner],
                byte_count=int(received[holder].amount),
                rate=report.stored_bytes / total_seconds,
            )
            transfers.append(transfer)
    return transfers


def _select_slow_transfers(
    transfers: Iterable[_Transfer], reference: _Reference
) -> dict[_Transfer, float]:
    """Return the expected seconds of each slow one. No copy is faster than the local write."""
    expected = {
        item: max(reference.compute_expected_seconds(item.timing.amount), item.local_seconds)
        for item in transfers
    }
    return {
        item: seconds
        for item, seconds in expected.items()
        if item.remote_seconds > max(MIN_SLOWDOWN_FACTOR * seconds, MIN_DELAY_SECONDS)
    }


def _estimate_healthy_timing(transfers: list[_Transfer], nodes: Mapping[str, Node]) -> _Timing:
    """Return the median timing, or that of the profiles if a link has been slow from the start."""
    timing = median_low(transfer.timing for transfer in transfers)
    ends = [nodes[name] for transfer in transfers for name in (transfer.owner, transfer.holder)]
    if any(node.round_trip_ms is None for node in ends):
        return timing
    gbit_s = min(min(node.network_gbit_s, node.rack_uplink_gbit_s or inf) for node in ends)
    byte_count = sum(transfer.byte_count for transfer in transfers)
    seconds = 8e-9 * byte_count / (PROFILE_LINK_FRACTION * gbit_s)
    return timing._replace(seconds=min(timing.seconds, seconds))


def _find_slow_ends(
    slow: Iterable[_Transfer],
    transfers: Iterable[_Transfer],
    reports: Mapping[str, StepStored],
    cpu_delays: Mapping[str, Delay],
) -> dict[str, list[_Transfer]]:
    """Assign each `slow` transfer to the end that explains most of them, or to both in a tie."""
    best_rates = defaultdict(float, {name: r.receive_rate for name, r in reports.items()})
    for transfer in transfers:
        best_rates[transfer.holder] = max(best_rates[transfer.holder], transfer.rate)
    candidates = {}
    for transfer in slow:
        rate = transfer.byte_count / transfer.remote_seconds
        is_holder_fast = best_rates[transfer.holder] > MIN_SLOWDOWN_FACTOR * rate
        ends = [transfer.owner] if is_holder_fast else [transfer.owner, transfer.holder]
        candidates[transfer] = [name for name in ends if name in cpu_delays] or ends
    counts = Counter(name for ends in candidates.values() for name in ends)
    suspects: dict[str, list[_Transfer]] = defaultdict(list)
    for transfer, ends in candidates.items():
        for name in ends:
            if counts[name] == max(map(counts.__getitem__, ends)):
                suspects[name].append(transfer)
    return suspects


def _measure_receive_rates(
    reports: Mapping[str, StepStored], nodes: Mapping[str, Node], speeds: Speeds, max_seconds: float
) -> Iterator[Delay]:
    """Yield the links that delay payloads between workers (journal/slow-links.md).

    A worker's best rate from any one peer is low only if its own end is slow. The expected rate is
    the median worker's, and less for a slower link in the profile or a slower CPU.
    """
    measured = {name: report for name, report in reports.items() if report.receive_rate}
    median_gbit_s = median_high([nodes[name].network_gbit_s for name in measured] or [1.0])
    median_rate = median_high([report.receive_rate for report in measured.values()] or [0.0])
    for name, report in measured.items():
        rate = report.receive_rate
        ratios = (speeds.get(name, Speed()).cpu, nodes[name].network_gbit_s / median_gbit_s)
        expected_rate = median_rate * min(1.0, *ratios)
        if MIN_SLOWDOWN_FACTOR * rate < expected_rate:
            seconds = min(report.received_bytes * (1 / rate - 1 / expected_rate), max_seconds)
            description = f"the link of {name} carries {rate / 1e6:.3g} MB/s"
            speed = _build_link_speed(nodes[name], rate)
            yield Delay(name, Part.LINK, expected_rate / rate, seconds, description, speed=speed)
