"""The planner's process, which answers `PlanRequest`s on standard input until that closes."""

import gc
import os
import signal
import sys
import traceback
from collections.abc import Collection
from contextlib import suppress
from functools import partial

import msgspec

from soapstone.controller.environment import (
    PlanFailure,
    PlanOutline,
    PlanRequest,
    Request,
    SizingRequest,
)
from soapstone.controller.nodes.speeds import scale_cluster
from soapstone.controller.planning.sizing import size_job
from soapstone.controller.stragglers.adaptation import MIN_RELATIVE_GAIN
from soapstone.models.build import build_graph
from soapstone.planner.cost.durability import get_log_bytes_per_element
from soapstone.planner.cost.losses import compute_loss_seconds
from soapstone.planner.cost.rates import STATE_BYTES_PER_ELEMENT
from soapstone.planner.node_sets import try_node_sets
from soapstone.planner.planning import (
    adapt_plan,
    measure_gradient_size_ratio,
    plan_job,
    predict_running_step,
    search_nodes,
)
from soapstone.planner.problem import Problem
from soapstone.planner.replan.base_plan import select_origin
from soapstone.planner.replan.resize import has_same_stages, scale_prediction
from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import (
    compress_broadcast,
    decompress_broadcast,
    decompress_value,
)
from soapstone.protocol.ranges import merge_ranges
from soapstone.protocol.record import Sizing
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.node_orders import list_node_counts
from soapstone.spec.plan import Plan, Prediction
from soapstone.transport.frames import PREFIX_BYTES, decode_body, decode_prefix, encode_frame

MIN_BACKGROUND_SECONDS = 60.0
MAX_BACKGROUND_SECONDS = 180.0
BACKGROUND_STEP_COUNT = 10
# This many nodes start on a preliminary plan, and the whole search runs beside their first steps.
MIN_PRELIMINARY_NODE_COUNT = 128


def get_background_seconds(predicted: Prediction) -> float:
    """Return the time of a further search beside a running job, or 0 if none can pay.

    It lasts a few steps, and a hundredth of the time that a plan at the lower bound would save,
    less the gain that a restart needs.
    """
    gain = 1 - predicted.lower_bound_seconds / predicted.step_seconds - MIN_RELATIVE_GAIN
    seconds = min(
        gain * predicted.job_seconds / 100, BACKGROUND_STEP_COUNT * predicted.step_seconds
    )
    return min(seconds, MAX_BACKGROUND_SECONDS) if seconds >= MIN_BACKGROUND_SECONDS else 0.0


def choose_plan(
    specification: Specification,
    cluster: Cluster,
    previous: Plan | None,
    keeps_stages: bool = False,
    is_quick: bool = False,
) -> Plan:
    """Plan as the user asked. A given plan that has lost nodes is repaired like any other.

    If nothing fits all nodes, the smaller ones are left out, as they were in the job's sizing.
    """
    job = specification.job
    planning = specification.planning
    if planning.plan is not None:
        try:
            return try_node_sets(job, cluster, partial(adapt_plan, job, plan=planning.plan))
        except InputError:
            if previous is None:
                raise

    seconds = planning.search_seconds if previous is None else None

    def plan_on_nodes(nodes: Cluster) -> Plan:
        limited = _limit_redo_log(job, nodes, planning.plan) if planning.plan else job
        plan = partial(plan_job, limited, nodes, planning.strategy, planning.search_seed)
        if previous is not None:
            with suppress(InputError):  # A repair tries only a few shapes.
                return plan(previous=previous, keeps_stages=keeps_stages)
        return plan(search_seconds=seconds, is_quick=is_quick)

    return try_node_sets(job, cluster, plan_on_nodes, list_node_counts(len(cluster.nodes)))


def _limit_redo_log(job: Job, cluster: Cluster, given_plan: Plan) -> Job:
    """Return `job` with at most the `snapshot_interval` of `given_plan`, as admission counted."""
    chosen_interval = Problem(job, cluster).snapshot_interval
    interval = job.checkpoint.snapshot_every or min(chosen_interval, given_plan.snapshot_interval)
    checkpoint = msgspec.structs.replace(job.checkpoint, snapshot_every=interval)
    return msgspec.structs.replace(job, checkpoint=checkpoint)


def outline_plan(job: Job, plan: Plan) -> PlanOutline:
    """Compress `plan`, and extract what the controller needs from it."""
    spans: list[list[tuple[int, int]]] = [[] for _ in plan.nodes]
    graph = build_graph(job)
    start = 0
    owned_bytes = [0] * len(plan.nodes)
    for chunk_count, node_index in plan.owners:
        spans[node_index].append((start, start + chunk_count))
        for chunk in graph.chunks[start : start + chunk_count]:
            owned_bytes[node_index] += STATE_BYTES_PER_ELEMENT * chunk.region.element_count
        start += chunk_count
    parameter_count = graph.parameter_count
    return PlanOutline(
        plan=compress_broadcast(plan),
        nodes=plan.nodes,
        node_count=plan.node_count,
        owned_chunks=tuple(merge_ranges(ranges) for ranges in spans),
        chunk_count=start,
        state_bytes=STATE_BYTES_PER_ELEMENT * parameter_count,
        owned_bytes=tuple(owned_bytes),
        log_bytes=get_log_bytes_per_element(plan.snapshot_interval) * parameter_count,
        step_seconds=plan.predicted.step_seconds,
    )


def find_replacement(specification: Specification, cluster: Cluster, running: Plan) -> PlanOutline:
    """Return a searched plan, and what the `running` one achieves on the same `cluster`."""
    job = specification.job
    planning = specification.planning
    seconds = max(get_background_seconds(running.predicted), planning.search_seconds or 0) or None
    plan = search_nodes(job, cluster, planning.search_seed, seconds).plan
    outline = outline_plan(job, plan)
    if not {node.name for node in cluster.nodes}.issuperset(running.nodes):
        return outline
    seconds = predict_running_step(job, cluster, running)
    rate = cluster.losses_per_second
    saved_seconds = compute_loss_seconds(running, seconds, rate)
    saved_seconds -= compute_loss_seconds(plan, outline.step_seconds, rate)
    return msgspec.structs.replace(
        outline, running_step_seconds=seconds, saved_loss_seconds=saved_seconds
    )


def find_repair(
    specification: Specification, cluster: Cluster, request: PlanRequest
) -> PlanOutline:
    """Return the repair of the `previous` plan or the `base_plan` of `request` for `cluster`."""
    assert request.previous is not None
    base_plan = request.base_plan or request.previous
    previous, base = (decompress_broadcast(data, Plan) for data in (request.previous, base_plan))
    has_kept_work = request.keeps_stages and not request.is_background
    origin = select_origin(previous, base, cluster, has_kept_work)
    is_quick = specification.planning.is_searching  # A whole search follows every repair.
    plan = choose_plan(specification, cluster, origin, request.keeps_stages, is_quick)
    is_comparable = request.is_background and has_same_stages(previous, plan)
    return msgspec.structs.replace(
        outline_plan(specification.job, plan),
        base_plan=base_plan if len(plan.nodes) < len(base.nodes) else b"",
        running_step_seconds=scale_prediction(previous, plan.schedule) if is_comparable else None,
    )


def simulate_eviction(
    specification: Specification, cluster: Cluster, running: Plan, omitted_nodes: Collection[str]
) -> PlanOutline:
    """Return the repair of `running` without `omitted_nodes`, with both plans' simulated steps."""
    job = specification.job
    nodes = tuple(node for node in cluster.nodes if node.name not in omitted_nodes)
    remaining = msgspec.structs.replace(cluster, nodes=nodes)
    plan = choose_plan(specification, remaining, running, keeps_stages=True)
    return msgspec.structs.replace(
        outline_plan(job, plan),
        step_seconds=predict_running_step(job, cluster, plan),
        running_step_seconds=predict_running_step(job, cluster, running),
    )


def forecast_step(job: Job, cluster: Cluster, running: Plan, sent_bytes: int) -> PlanOutline:
    """Return `running` with its step on `cluster`, if its gradients take `sent_bytes` a step."""
    ratio = measure_gradient_size_ratio(job, cluster, running, sent_bytes)
    cluster = msgspec.structs.replace(cluster, gradient_size_ratio=ratio)
    return msgspec.structs.replace(
        outline_plan(job, running),
        step_seconds=predict_running_step(job, cluster, running, has_drift=False),
        gradient_size_ratio=ratio,
    )


def answer_request(request: Request) -> PlanOutline | Sizing | PlanFailure:
    """Return the plan or sizing for `request`, or why there is none."""
    specification = decompress_value(request.specification, Specification)
    try:
        if isinstance(request, SizingRequest):
            return size_job(specification, request.cluster, request.allows_provisional)
        cluster = scale_cluster(request.cluster, request.speeds)
        planning = specification.planning
        if request.running and (
            planning.is_searching or request.omitted_nodes or request.is_forecast
        ):
            running = decompress_broadcast(request.running, Plan)
            if request.is_forecast:
                sent_bytes = request.sent_gradient_bytes
                return forecast_step(specification.job, cluster, running, sent_bytes)
            if request.omitted_nodes:
                return simulate_eviction(specification, cluster, running, request.omitted_nodes)
            return find_replacement(specification, cluster, running)
        if request.previous:
            return find_repair(specification, cluster, request)
        is_preliminary = (
            planning.is_searching
            and not (request.is_background or planning.search_seconds)
            and len(cluster.nodes) >= MIN_PRELIMINARY_NODE_COUNT
        )
        plan = choose_plan(specification, cluster, None, is_quick=is_preliminary)
        may_improve = get_background_seconds(plan.predicted) > (planning.search_seconds or 0)
        return msgspec.structs.replace(
            outline_plan(specification.job, plan),
            may_improve=may_improve or is_preliminary,
            is_preliminary=is_preliminary,
        )
    except InputError as error:
        return PlanFailure(str(error), is_input_error=True)
    except Exception as error:
        traceback.print_exc()
        return PlanFailure(f"the planner failed: {error!r}", is_input_error=False)


def _read_or_exit(byte_count: int) -> bytes:
    """Return `byte_count` bytes of standard input, or exit if it ends before them."""
    if len(data := sys.stdin.buffer.read(byte_count)) < byte_count:
        sys.exit()
    return data


def main() -> None:
    """Serve requests. Anything that the planner prints goes to standard error."""
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # End quietly if the controller was killed.
    output = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    decoder = msgspec.msgpack.Decoder(Request)
    gc.disable()  # A collection after a large search takes seconds, so the answer comes first.
    while True:
        prefix = decode_prefix(_read_or_exit(PREFIX_BYTES))
        request = decode_body(decoder, prefix, _read_or_exit(prefix.body_bytes))
        output.write(encode_frame(answer_request(request)))
        output.flush()
        gc.collect()


if __name__ == "__main__":
    main()
