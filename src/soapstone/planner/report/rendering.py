"""An explanation as text and tables for a terminal."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import msgspec
from rich import box
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from soapstone.planner.report.explain import Baseline, Explanation, StageSummary
from soapstone.planner.report.time_limit import TokenAllowance
from soapstone.spec.units import format_bytes, format_seconds

_MAX_STAGE_ROWS = 32


def render_explanation(
    explanation: Explanation, allowances: Sequence[TokenAllowance] = ()
) -> RenderableType:
    """Return the summary, the stages, the baselines and what a time limit allows."""
    title = (
        f"Plan for {explanation.job_name} ({explanation.parameter_count:,} parameters), "
        f"found in {format_seconds(explanation.search_seconds)}. All figures are simulated."
    )
    summary = Table.grid(padding=(0, 2))
    for label, value in _list_summary_rows(explanation):
        summary.add_row(Text(label, style="bold"), Text(value))
    return Group(
        Text(title, style="bold"),
        "",
        summary,
        _render_stages(explanation.stages),
        *_render_splits(explanation.stages),
        _render_baselines(explanation),
        *([_render_allowances(allowances)] if allowances else []),
    )


def _list_summary_rows(explanation: Explanation) -> Iterator[tuple[str, str]]:
    nodes = explanation.nodes
    link = explanation.busiest_link
    yield "Nodes", f"{explanation.node_count} of {explanation.worker_count} compute"
    step = format_seconds(explanation.step_seconds)
    rate = explanation.tokens_per_second
    yield "Step", f"{step}, {rate:,.0f} tokens/s"
    ratio = explanation.step_seconds / explanation.lower_bound_seconds
    bound = f"{format_seconds(explanation.lower_bound_seconds)} for {explanation.lower_bound_cause}"
    yield "Lower bound", f"{bound}; this plan takes {ratio:.2f} times as long"
    if busiest := explanation.busiest_resource:
        yield "Bottleneck", f"{busiest.name}, busy {busiest.utilization:.0%} of a step"
    yield "Job duration", format_seconds(explanation.job_seconds)
    count = explanation.micro_batch_count
    tokens = explanation.micro_batch_tokens
    yield "Micro-batches", f"{count:,} of up to {tokens:,} tokens"
    yield "Gradient exchange", explanation.gradient_exchange
    fractions = msgspec.structs.asdict(explanation.time_fractions)
    yield "Core time", ", ".join(f"{value:.1%} {name}" for name, value in fractions.items())
    memory = [(node.memory_bytes, node.memory_limit_bytes, node.name) for node in nodes]
    yield "Memory per node", _describe_usage(memory)
    disk = [(node.disk_bytes, node.disk_limit_bytes, node.name) for node in nodes]
    yield "Disk per node", _describe_usage(disk)
    interval = explanation.snapshot_interval
    redo_log = f"redo log with a snapshot every {interval} steps"
    yield "Durable format", redo_log if interval > 1 else "full state every step"
    written = max(node.disk_write_bytes_per_day for node in nodes)
    yield "Disk writes", f"up to {format_bytes(written)} per node and day"
    yield "Busiest link", f"{link.name}, busy {link.utilization:.0%} of a step" if link else "none"


def _describe_usage(usages: list[tuple[int, int, str]]) -> str:
    used, limit, name = max(usages, key=lambda usage: usage[0] / max(1, usage[1]))
    least = format_bytes(min(usages)[0])
    most = format_bytes(max(usages)[0])
    return f"{least} to {most}; {name} uses {used / max(1, limit):.0%} of {format_bytes(limit)}"


def _render_stages(stages: list[StageSummary]) -> Table:
    columns = ("Stage", "Operators", "Parameters", "Replicas", "Nodes in each", "Options")
    table = Table(*columns, box=box.SIMPLE_HEAD)
    for index, stage in enumerate(stages[:_MAX_STAGE_ROWS]):
        table.add_row(
            str(index),
            f"{stage.first_operator} to {stage.last_operator}",
            f"{stage.parameter_count:,}",
            str(stage.replica_count),
            str(stage.width),
            _describe_options(stage),
        )
    if len(stages) > _MAX_STAGE_ROWS:
        table.add_row("...", f"{len(stages) - _MAX_STAGE_ROWS} more stages")
    return table


def _render_splits(stages: list[StageSummary]) -> list[Table]:
    """Return a table of how replicas of several nodes divide their operators, if there are any."""
    names: dict[tuple[int, str], dict[str, None]] = defaultdict(dict)
    for stage in (stage for stage in stages if stage.width > 1):
        for cut, operators in stage.split_operators.items():
            names[stage.width, cut] |= dict.fromkeys(operators)
    table = Table("Nodes in a replica", "They divide", "Of the operators", box=box.SIMPLE_HEAD)
    for (width, cut), items in names.items():
        table.add_row(str(width), cut, ", ".join(items))
    return [table] if names else []


def _describe_options(stage: StageSummary) -> str:
    options = [
        (not stage.resident_weights, "gathers weights"),
        (not stage.resident_accumulators, "flushes every use"),
        (stage.defer_weight_gradients, "defers weight gradients"),
        (stage.recomputed_operator_count, f"recomputes {stage.recomputed_operator_count}"),
    ]
    return ", ".join(text for is_set, text in options if is_set)


def _render_baselines(explanation: Explanation) -> Table:
    table = Table("Strategy", "Nodes", "Step", "Relative", box=box.SIMPLE_HEAD)
    step = explanation.step_seconds
    table.add_row("this plan", str(explanation.node_count), format_seconds(step), "1.00x")
    for baseline in explanation.baselines:
        table.add_row(baseline.name, str(baseline.node_count), *_describe_baseline(baseline, step))
    return table


def _render_allowances(allowances: Sequence[TokenAllowance]) -> Table:
    table = Table("Precision", "Step", "Tokens within time_limit", box=box.SIMPLE_HEAD)
    for row in allowances:
        table.add_row(row.precision, format_seconds(row.step_seconds), f"{row.token_count:,}")
    return table


def _describe_baseline(baseline: Baseline, step_seconds: float) -> tuple[str, str]:
    if baseline.step_seconds is None:
        return "does not fit", ""
    text = format_seconds(baseline.step_seconds) + " (estimate)" * baseline.is_estimate
    return text, f"{baseline.step_seconds / step_seconds:.2f}x"
