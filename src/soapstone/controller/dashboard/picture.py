"""Draws a plan as SVG: one row per stage, with its layers, nodes, splits and order of tasks."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from html import escape
from itertools import accumulate, groupby, product
from math import ceil, prod

from soapstone.models.build import build_graph
from soapstone.program.policy.replica import PHASE_PRIORITIES
from soapstone.spec.job import Job
from soapstone.spec.plan import Phase, Plan, Split, Stage, Task

WIDTH = 1100
MARGIN = 20
HEADER_HEIGHT = 72
FOOTER_HEIGHT = 62
SPLITS_LEFT = 20
SPLITS_WIDTH = 450
TASKS_LEFT = 495
TASKS_WIDTH = 585
MIN_ROW_HEIGHT = 20
MAX_ROW_HEIGHT = 72
PREFERRED_ROWS_HEIGHT = 420
ROW_GAP = 8
MIN_LANE_HEIGHT = 3
CAPTION_HEIGHT = 36
MAX_NODE_LIST_LENGTH = 110

SPLIT_KINDS = {
    "whole": "whole",
    "tokens": "by tokens",
    "features": "by features",
    "both": "by both",
}
PHASE_KINDS = {"forward": "forward", "input": "backward", "weight": "weight gradient"}
TASK_KINDS = PHASE_KINDS | {"other": "other stage"}
STYLE = """
svg{--paper:#fff;--ink:#1c2530;--muted:#66727f;--track:#eef1f4;font:12px system-ui,sans-serif}
@media(prefers-color-scheme:dark){svg{--paper:#181d24;--ink:#e4e9ef;--muted:#93a0ad;--track:#232a33}}
text{fill:var(--muted);dominant-baseline:central}.strong{fill:var(--ink);font-weight:600}
.title{font-size:15px}.paper{fill:var(--paper)}.track{fill:var(--track)}
.other{fill:var(--muted);opacity:.3}.whole{fill:#9aa9b8}.tokens{fill:#e9b44c}.features{fill:#8d7ae0}.both{fill:#dd6b8f}
.recomputed{fill:var(--ink)}.forward{fill:#4c8fe0}.input{fill:#2aa88a}.weight{fill:#a9d9a0}
"""

Box = tuple[str, float, float, float, float]
"""A rectangle: its CSS class, left, top, width and height."""


def draw_job_plan(job: Job, plan: Plan) -> str:
    """Return the picture of `plan`, with the layers of the model of `job`."""
    return draw_plan(plan, [operator.name for operator in build_graph(job).operators])


def draw_plan(plan: Plan, operator_names: Sequence[str]) -> str:
    """Return a self-contained SVG document. `operator_names` are in the graph's order."""
    stages = plan.strategy.stages
    row_height = max(MIN_ROW_HEIGHT, min(MAX_ROW_HEIGHT, PREFERRED_ROWS_HEIGHT // len(stages)))
    row_pitch = CAPTION_HEIGHT + row_height
    bottom = HEADER_HEIGHT + row_pitch * len(stages)
    tops = range(HEADER_HEIGHT + CAPTION_HEIGHT, bottom, row_pitch)
    height = row_height - ROW_GAP
    texts = [
        _draw_text(MARGIN, 24, _describe_plan(plan), "strong title"),
        _draw_text(SPLITS_LEFT, 56, "One replica: its nodes (down) and operators (across)"),
        _draw_text(TASKS_LEFT, 56, "Its micro-batches in one step (a likely order, not to scale)"),
    ]
    boxes: list[Box] = [("paper", 0, 0, WIDTH, bottom + FOOTER_HEIGHT)]
    starts = accumulate((len(stage.splits) for stage in stages), initial=0)
    for index, (stage, start, top) in enumerate(zip(stages, starts, tops, strict=False)):
        layers = _describe_layers(operator_names, start, start + len(stage.splits))
        texts.append(_draw_text(MARGIN, top - 26, f"Stage {index}: {layers}", "strong"))
        texts.append(_draw_text(MARGIN, top - 11, _describe_nodes(stage, plan.nodes)))
        boxes.append(("track", SPLITS_LEFT, top, SPLITS_WIDTH, height))
        boxes.append(("track", TASKS_LEFT, top, TASKS_WIDTH, height))
        boxes += _build_split_boxes(stage, top, height)
    boxes += _build_task_boxes(plan, tops, height)
    legends = [
        (SPLITS_LEFT, bottom + 14, SPLIT_KINDS),
        (SPLITS_LEFT, bottom + 36, {"recomputed": "underlined: recomputed instead of saved"}),
        (TASKS_LEFT, bottom + 14, TASK_KINDS),
    ]
    for left, middle, kinds in legends:
        for kind, label in kinds.items():
            boxes.append((kind, left, middle - 5, 10, 10))
            texts.append(_draw_text(left + 15, middle, label))
            left += 32 + 6 * len(label)
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {bottom + FOOTER_HEIGHT}">'
        + "\n".join([f"<style>{STYLE}</style>", *_draw_boxes(boxes), *texts, "</svg>\n"])
    )


def time_tasks(plan: Plan) -> dict[Task, tuple[int, int]]:
    """Return each task's start and end on the first replicas, if all phases took equally long."""
    stages = plan.strategy.stages
    schedule = plan.schedule
    count = ceil(schedule.micro_batch_count / max(len(stage.replicas) for stage in stages))
    phase_counts = [2 + stage.defer_weight_gradients for stage in stages]
    spans: dict[Task, tuple[int, int]] = {}
    started_counts: Counter[tuple[int, Phase]] = Counter()
    node_times: Counter[int] = Counter()
    now = 0
    while len(spans) < count * sum(phase_counts):
        for phase, index in product(PHASE_PRIORITIES, range(len(stages))):
            task = Task(index, started_counts[index, phase], phase)
            nodes = stages[index].replicas[0]
            if (
                task.micro_batch < count
                and phase < phase_counts[index]
                and all(node_times[node] <= now for node in nodes)
                and all(t in spans and spans[t][1] <= now for t in _list_predecessors(plan, task))
            ):
                is_combined = phase == Phase.INPUT_GRADIENT and phase_counts[index] == 2
                spans[task] = (now, end := now + 1 + is_combined)
                started_counts[index, phase] += 1
                for node in nodes:
                    node_times[node] = end
        now += 1
    return spans


def _list_predecessors(plan: Plan, task: Task) -> list[Task]:
    """Return the tasks that give `task` its inputs, and the one that frees its slot."""
    stage = task.stage
    number = task.micro_batch
    stages = plan.strategy.stages
    if task.phase == Phase.FORWARD:
        last_phase = Phase(Phase.INPUT_GRADIENT + stages[stage].defer_weight_gradients)
        tasks = [
            Task(stage - 1, number, task.phase),
            Task(stage, number - plan.schedule.slots[stage][0], last_phase),
        ]
    else:
        tasks = [Task(stage, number, Phase(task.phase - 1))]
        tasks += [Task(stage + 1, number, task.phase)] * (task.phase == Phase.INPUT_GRADIENT)
    return [item for item in tasks if 0 <= item.stage < len(stages) and item.micro_batch >= 0]


def _describe_plan(plan: Plan) -> str:
    strategy = plan.strategy
    return (
        f"{_format_count(plan.node_count, 'node')} in "
        f"{_format_count(len(strategy.stages), 'stage')} · {plan.schedule.micro_batch_count:,} "
        f"\N{MULTIPLICATION SIGN} {strategy.micro_batch_tokens:,}-token micro-batches · "
        f"{strategy.gradient_exchange} gradient exchange"
    )


def _describe_layers(operator_names: Sequence[str], start: int, stop: int) -> str:
    first = _describe_boundary(operator_names[start], operator_names[:start], "from")
    last = _describe_boundary(operator_names[stop - 1], operator_names[stop:], "through")
    shorter, longer = sorted([first, last], key=len)
    return longer if longer.partition(" (")[0] == shorter else f"{first} to {last}"


def _describe_boundary(name: str, outside_names: Sequence[str], preposition: str) -> str:
    """Return the layer of operator `name`, with the operator if `outside_names` share the layer."""
    if (match := re.fullmatch(r"(layers\.(\d+)\.)(.+)", name)) is None:
        return name.partition(".")[0]
    prefix, layer_index, operator = match.groups()
    is_partial = any(other.startswith(prefix) for other in outside_names)
    return (
        f"layer {layer_index} ({preposition} {operator})" if is_partial else f"layer {layer_index}"
    )


def _describe_nodes(stage: Stage, node_names: Sequence[str]) -> str:
    names = [node_names[index] for replica in stage.replicas for index in replica]
    lengths = accumulate(len(name) + len(", ") for name in names)
    listed_count = max(1, sum(length <= MAX_NODE_LIST_LENGTH for length in lengths))
    omitted = f" and {len(names) - listed_count:,} more" if listed_count < len(names) else ""
    return (
        f"{_format_count(len(stage.replicas), 'replica')} of {_format_count(stage.width, 'node')}: "
        f"{', '.join(names[:listed_count])}{omitted} · "
        f"weights {'resident' if stage.resident_weights else 'gathered'}"
    )


def _get_split_kind(split: Split) -> str:
    if prod(split.feature_degrees) > 1:
        return "both" if split.token_degree > 1 else "features"
    return "tokens" if split.token_degree > 1 else "whole"


def _build_split_boxes(stage: Stage, top: float, height: float) -> Iterator[Box]:
    """Several ranks share a lane if the stage is too wide for its row."""
    lane_count = min(stage.width, int(height // MIN_LANE_HEIGHT))
    lane_height = height / lane_count
    column_width = SPLITS_WIDTH / len(stage.splits)
    left = float(SPLITS_LEFT)
    for (kind, ranks, is_recomputed), splits in groupby(
        stage.splits, lambda split: (_get_split_kind(split), set(split.ranks), split.recompute)
    ):
        width = len(list(splits)) * column_width
        for lane in sorted({rank * lane_count // stage.width for rank in ranks}):
            yield kind, left, top + lane * lane_height, width, lane_height - 1
        if is_recomputed:
            yield "recomputed", left, top + height, width, 2
        left += width


def _build_task_boxes(plan: Plan, tops: range, height: float) -> Iterator[Box]:
    """Yield a box for each task of `plan`.

    A stage's row has all tasks of one of its nodes, which may be in other stages too.
    """
    spans = time_tasks(plan)
    kinds = list(PHASE_KINDS)
    stages = plan.strategy.stages
    rows = [
        [row for row, other in enumerate(stages) if other.replicas[0][0] in stage.replicas[0]]
        for stage in stages
    ]
    scale = TASKS_WIDTH / max(end for _, end in spans.values())
    for task, (start, end) in spans.items():
        for row in rows[task.stage]:
            kind = kinds[task.phase] if row == task.stage else "other"
            width = (end - start) * scale
            width -= 1 if width > 4 else 0
            yield kind, TASKS_LEFT + start * scale, tops[row], width, height


def _draw_boxes(boxes: list[Box]) -> Iterator[str]:
    """Yield one path per class, backgrounds first."""
    order = ["paper", "track", *SPLIT_KINDS, "recomputed", *TASK_KINDS]
    for kind, group in groupby(sorted(boxes, key=lambda box: order.index(box[0])), lambda b: b[0]):
        outline = "".join(f"M{x:.5g} {y:.5g}h{w:.4g}v{h:.4g}H{x:.5g}z" for _, x, y, w, h in group)
        yield f'<path class="{kind}" d="{outline}"/>'


def _draw_text(left: float, middle: float, text: str, css_class: str = "") -> str:
    return f'<text x="{left:g}" y="{middle:g}" class="{css_class}">{escape(text)}</text>'


def _format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
