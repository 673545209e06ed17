"""Print the tables of a run of `python -m benchmarks.time_profile` from its `--output`."""

import argparse
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

from benchmarks.time_profile import measures
from benchmarks.time_profile.measures import TAIL_FRACTION, Phase, find_events, find_phase
from benchmarks.time_profile.trace import read_summary, read_traces
from soapstone.protocol.checkpoint import HistoryRow

JOIN_PHASES = {
    "kernels": "Load and test the kernels",
    "Join": "Join",
    "LinksMeasured": "Measure the links",
}
START_PHASES = {
    "StartWorker": "Search or repair the plan",
    "WorkerListening": "Listen",
    "engine": "Build the program, allocate, connect",
    "WorkerLoaded": "Initialize or load the state",
}
STEP_PHASES = {
    "weights": "Weights arrive",
    "first_task": "First task",
    "last_task": "Forward and backward",
    "gradients": "Gradient exchange",
    "barrier": "Barrier",
    "update": "Update",
    "StepStored": "Durable write",
    "StepCommitted": "Commit",
}
PHASE_HEADER = ("50%", "90%", "Last", "Tail")
MIN_CAUSE_SECONDS = 0.05
MIN_SHARE = 0.0005
SENT_PREFIX = "sent_gb:"


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """Return a Markdown table, in which a float has one decimal."""
    lines = [
        "| " + " | ".join(f"{x:,.1f}" if isinstance(x, float) else str(x) for x in row) + " |"
        for row in (header, *rows)
    ]
    return "\n".join([lines[0], "|---" * len(header) + "|", *lines[1:]])


def format_shares(title: str, columns: dict[str, dict[str, float]]) -> str:
    uses = {use for shares in columns.values() for use in shares if shares[use] >= MIN_SHARE}
    rows = [
        [use, *(f"{shares.get(use, 0.0):z.1%}" for shares in columns.values())]
        for use in sorted(uses)
    ]
    return format_table([title, *columns], rows)


class Report:
    """The tables of the run in `directory`, with the details of `step`."""

    def __init__(self, directory: Path, step: int | None = None) -> None:
        self._summary = summary = read_summary(directory)
        self._traces = read_traces(directory)
        if not summary.rows:
            raise SystemExit(f"the job of {directory} has committed no step")
        first_rows = [row for row in summary.rows if row.generation == summary.rows[0].generation]
        self._row = summary.rows[step - 1] if step else first_rows[-1]
        self._step = self._row.metrics.step
        self._plan = summary.plans[self._row.generation]
        self._works = find_events(self._traces, "barrier", self._row.generation, self._step)
        self._start = self._get_start_time(self._row)
        self._phases = {name: self._find_step_phase(name, self._row) for name in STEP_PHASES}
        self._stages: dict[str, int] = {
            self._plan.nodes[node]: index
            for index, stage in enumerate(self._plan.strategy.stages)
            for replica in stage.replicas
            for node in replica
        }

    def format_steps(self) -> str:
        """Return each step's time from barrier to barrier, and from commit to commit."""
        rows = []
        previous_time = self._summary.submitted_at
        for row in self._summary.rows:
            predicted = self._summary.plans[row.generation].predicted
            seconds = self._find_step_phase("barrier", row).get_time(0.5) - self._get_start_time(
                row
            )
            predicted_seconds = self._summary.predicted_seconds.get(
                row.metrics.step, predicted.step_seconds
            )
            peak_bytes = self._summary.peak_memory_bytes[row.generation]
            rows.append(
                [
                    *(row.metrics.step, row.generation, row.node_count, seconds),
                    f"{predicted_seconds:.1f} ({predicted_seconds / seconds - 1:+.0%})",
                    row.committed_at - previous_time,
                    f"{peak_bytes / 1e6:,.0f}, {predicted.peak_memory_bytes / 1e6:,.0f}",
                    row.digest,
                ]
            )
            previous_time = row.committed_at
        header = ["Step", "Generation", "Nodes", "Between barriers, s", "Predicted"]
        header += ["Since the last commit, s", "Peak MB so far, and predicted", "Digest"]
        return format_table(header, rows)

    def format_limits(self) -> str:
        """Return the step's time beside the limits, at the rates that the nodes joined with."""
        nodes = self._summary.cluster.nodes
        core_count = sum(node.cores for node in nodes)
        precision = self._summary.precision
        gflops = sum(n.cores * n.gflops_per_core * n.get_product_speedup(precision) for n in nodes)
        totals = sum((Counter(work.values) for work in self._works.values()), Counter())
        stored = find_events(self._traces, "StepStored", self._row.generation, self._step)
        sent_gb = {k.removeprefix(SENT_PREFIX): v for k, v in totals.items() if SENT_PREFIX in k}
        sent_gb["second copies"] = sum(event.values["stored_gb"] for event in stored.values())
        kinds = ", ".join(f"{k} {v:,.0f}" for k, v in Counter(sent_gb).most_common() if v >= 0.5)
        cost = mean(node.network_cpu_seconds_per_gb for node in nodes)
        bound_seconds = self._plan.predicted.lower_bound_seconds
        seconds = self._phases["barrier"].get_time(0.5) - self._start
        token_rate = self._row.metrics.target_tokens / seconds
        limits = {
            f"Measured: {token_rate:,.0f} tokens/s on {core_count:,} cores": seconds,
            f"Products alone: {totals['model_gflop'] / 1e3:,.0f} TFLOP at {gflops / 1e3:,.1f} "
            "TFLOP/s, the sum of the nodes' product rates": totals["model_gflop"] / gflops,
            "The limit: the planner's lower bound for any plan": bound_seconds,
            f"That plus this plan's {sum(sent_gb.values()):,.0f} GB ({kinds}), at the measured "
            f"{cost:.1f} core-s/GB at each end": (
                bound_seconds + 2 * sum(sent_gb.values()) * cost / core_count
            ),
        }
        rows = [[name, limit, f"{seconds / limit:.2f}"] for name, limit in limits.items()]
        return format_table([f"Step {self._step}", "Seconds", "Measured over it"], rows)

    def format_phases(self) -> str:
        """Return when half, `TAIL_FRACTION` and all of the machines had finished each phase."""
        first_row = self._summary.rows[0]
        launched_at = find_phase(self._traces, "launched").get_time(0.5)
        join = {label: find_phase(self._traces, name) for name, label in JOIN_PHASES.items()}
        start = {"Check and size the job": Phase({"controller": self._summary.accepted_at})}
        start |= self._find_start(first_row)
        step = {STEP_PHASES[name]: phase for name, phase in self._phases.items()}
        rows = [
            *self._list_phase_rows("From the launch", launched_at, join),
            *self._list_phase_rows("From the submission", self._summary.submitted_at, start),
            *self._list_phase_rows(f"Step {self._step}, from its start", self._start, step),
        ]
        if recovery := self._find_recovery():
            killed_at, row = recovery
            phases = {"Fence and inventory": find_phase(self._traces, "Inventory", row.generation)}
            phases |= self._find_start(row)
            rows += self._list_phase_rows("From the kill", killed_at, phases)
        if stopping := find_phase(self._traces, "stopping").times:
            phases = {"Exit": find_phase(self._traces, "stopped")}
            rows += self._list_phase_rows("From SIGTERM", median(stopping.values()), phases)
        return format_table(["Seconds until so many machines had finished", *PHASE_HEADER], rows)

    def format_requests(self) -> str:
        requests = {"API: job status": self._summary.status_seconds}
        requests["Store: one segment, until both copies are synced"] = [
            event.values["seconds"]
            for events in self._traces.values()
            for event in events
            if event.name == "segment"
        ]
        requests["Store: the slower disk's time for a node's step"] = [
            event.values["disk_seconds"]
            for events in self._traces.values()
            for event in events
            if event.name == "StepStored" and event.values["stored_gb"]
        ]
        rows = [
            [name, len(values), *(1e3 * measures.get_percentile(values, f) for f in (0.5, 0.99, 1))]
            for name, values in requests.items()
            if values
        ]
        return format_table(["Requests, ms", "Count", "Median", "99%", "Slowest"], rows)

    def format_core_shares(self) -> str:
        """Return the use of all cores until `TAIL_FRACTION` of the machines had finished."""
        loaded = find_phase(self._traces, "WorkerLoaded", self._summary.rows[0].generation)
        started = find_phase(self._traces, "StartWorker", self._summary.rows[0].generation)
        joined = find_phase(self._traces, "Join")
        launched_at = find_phase(self._traces, "launched").get_time(0.5)
        windows = {
            "Join": (launched_at, joined.get_time(TAIL_FRACTION)),
            "Sizing and search": (self._summary.submitted_at, started.get_time(TAIL_FRACTION)),
            "Start": (started.get_time(TAIL_FRACTION), loaded.get_time(TAIL_FRACTION)),
        } | self._get_step_windows()
        traces = self._traces
        if recovery := self._find_recovery():
            loaded = find_phase(traces, "WorkerLoaded", recovery[1].generation)
            windows["Recovery"] = (recovery[0], loaded.get_time(TAIL_FRACTION))
        columns = {
            f"{name}, {stop - start:.1f} s": measures.compute_core_shares(traces, start, stop)
            for name, (start, stop) in windows.items()
        }
        return format_shares("Time of all cores, up to the 90% point", columns)

    def format_executor_shares(self) -> str:
        traces = {name: self._traces[name] for name in self._works}
        columns = {
            f"{name}, {stop - start:.1f} s": measures.compute_executor_shares(traces, start, stop)
            for name, (start, stop) in self._get_step_windows().items()
            if stop > start
        }
        return format_shares("What the executors waited for", columns)

    def format_last_machines(self) -> str:
        """Return why the last tenth of the machines finished the step's phases late."""
        rows = []
        for name in ("last_task", "gradients"):
            phase = self._phases[name]
            causes = measures.compute_delay_causes(self._traces, phase, self._works, self._start)
            text = ", ".join(
                f"{cause} {seconds:+.1f}"
                for cause, seconds in causes.items()
                if abs(seconds) >= MIN_CAUSE_SECONDS
            )
            rows.append([STEP_PHASES[name], self._describe_stages(phase), f"Seconds: {text}"])
        stored = find_events(self._traces, "StepStored", self._row.generation, self._step)
        for name in ("update", "StepStored"):
            groups = (self._phases[name].list_last_machines(), list(stored))
            last_gb, all_gb = (mean(stored[m].values["stored_gb"] for m in g) for g in groups)
            last_disk, all_disk = (
                mean(stored[m].values["disk_seconds"] for m in g) for g in groups
            )
            text = f"They stored {last_gb:.2f} GB against {all_gb:.2f}"
            text += f", in {last_disk:.1f} s of a disk against {all_disk:.1f}"
            rows.append([STEP_PHASES[name], self._describe_stages(self._phases[name]), text])
        if recovery := self._find_recovery():
            loaded = find_events(self._traces, "WorkerLoaded", recovery[1].generation)
            phase = find_phase(self._traces, "WorkerLoaded", recovery[1].generation)
            groups = (phase.list_last_machines(), list(loaded))
            last_gb, all_gb = (mean(loaded[m].values["moved_gb"] for m in g) for g in groups)
            text = f"They read {last_gb:.2f} GB from other nodes against {all_gb:.2f}"
            rows.append(["Load after the kill", self._describe_stages(phase), text])
        return format_table(["The last 10%", "Their stages", "Against the mean machine"], rows)

    def format_stages(self) -> str:
        """Return the medians of each stage's nodes. A node counts for its last stage."""
        rows = []
        for index, stage in enumerate(self._plan.strategy.stages):
            names = [name for name in self._works if self._stages.get(name) == index]
            if not names:
                continue
            seconds = [self._works[name].values["task_seconds"] for name in names]
            times = [
                median([times[name] - self._start for name in names if name in times] or [0.0])
                for times in (phase.times for phase in self._phases.values())
            ]
            rows.append([index, f"{len(stage.replicas)} x {stage.width}", median(seconds), *times])
        return format_table(["Stage", "Replicas", "Tasks, s", *STEP_PHASES.values()], rows)

    def _find_step_phase(self, name: str, row: HistoryRow) -> Phase:
        return find_phase(self._traces, name, row.generation, row.metrics.step)

    def _get_start_time(self, row: HistoryRow) -> float:
        """Return the time of the previous barrier, or else that at which the workers began."""
        previous = find_phase(self._traces, "barrier", row.generation, row.metrics.step - 1)
        phase = previous if previous.times else find_phase(self._traces, "RunSteps", row.generation)
        return phase.get_time(0.5)

    def _find_start(self, row: HistoryRow) -> dict[str, Phase]:
        """Return the phases up to the commit of `row`, which is the first of its generation."""
        phases = {
            label: find_phase(self._traces, name, row.generation)
            for name, label in START_PHASES.items()
        }
        for name in ("barrier", "StepCommitted"):
            label = f"{STEP_PHASES[name]} of step {row.metrics.step}"
            phases[label] = self._find_step_phase(name, row)
        return phases

    def _find_recovery(self) -> tuple[float, HistoryRow] | None:
        """Return the time of the kill, and the first row of a generation that began after it."""
        if killed := find_phase(self._traces, "killed").times:
            killed_at = min(killed.values())
            for before, row in pairwise(self._summary.rows):
                if row.generation != before.generation and row.committed_at > killed_at:
                    return killed_at, row
        return None

    def _get_step_windows(self) -> dict[str, tuple[float, float]]:
        tasks_time = self._phases["last_task"].get_time(TAIL_FRACTION)
        barrier_time = self._phases["barrier"].get_time(0.5)
        return {
            f"Step {self._step}: forward and backward": (self._start, tasks_time),
            "From there to the barrier": (tasks_time, barrier_time),
        }

    def _describe_stages(self, phase: Phase) -> str:
        counts = Counter(self._stages.get(name, "none") for name in phase.list_last_machines())
        return ", ".join(f"{count} in {stage}" for stage, count in counts.most_common(5))

    @staticmethod
    def _list_phase_rows(title: str, origin: float, phases: dict[str, Phase]) -> list[list]:
        rows: list[list] = [[f"**{title}**", *[""] * len(PHASE_HEADER)]]
        for label, phase in phases.items():
            if phase.times:
                half, most, last = (phase.get_time(f) - origin for f in (0.5, TAIL_FRACTION, 1))
                rows.append([label, half, most, last, last - most])
        return rows


def format_report(directory: Path, step: int | None = None) -> str:
    """Return all tables in Markdown."""
    report = Report(directory, step)
    tables = [
        report.format_steps(),
        report.format_limits(),
        report.format_phases(),
        report.format_requests(),
        report.format_core_shares(),
        report.format_executor_shares(),
        report.format_last_machines(),
        report.format_stages(),
    ]
    return "\n\n".join(tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--step", type=int, help="default: the last step of the first plan")
    options = parser.parse_args()
    print(format_report(options.directory, options.step))


if __name__ == "__main__":
    main()
