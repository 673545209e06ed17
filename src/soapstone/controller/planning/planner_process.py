"""The planner's process, which answers `PlanRequest`s on standard input until that closes."""

import os
import signal
import sys
import traceback

import msgspec

from soapstone.controller.environment import (
    PlanFailure,
    PlanOutline,
    PlanRequest,
    Request,
    SizingRequest,
)
from soapstone.controller.planning.plan_choice import choose_plan
from soapstone.controller.planning.sizing import size_job
from soapstone.controller.stragglers.speeds import scale_cluster
from soapstone.models.build import build_graph
from soapstone.planner.cost.durability import get_log_bytes_per_element
from soapstone.planner.cost.rates import STATE_BYTES_PER_ELEMENT
from soapstone.planner.planning import predict_step_seconds
from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import (
    compress_broadcast,
    decompress_broadcast,
    decompress_value,
)
from soapstone.protocol.ranges import merge_ranges
from soapstone.protocol.record import Sizing
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan
from soapstone.transport.frames import PREFIX_BYTES, decode_body, decode_prefix, encode_frame


def outline_plan(job: Job, plan: Plan) -> PlanOutline:
    """Compress `plan`, and extract what the controller needs from it."""
    spans: list[list[tuple[int, int]]] = [[] for _ in plan.nodes]
    start = 0
    for chunk_count, node_index in plan.owners:
        spans[node_index].append((start, start + chunk_count))
        start += chunk_count
    parameter_count = build_graph(job).parameter_count
    return PlanOutline(
        plan=compress_broadcast(plan),
        nodes=plan.nodes,
        node_count=plan.node_count,
        owned_chunks=tuple(merge_ranges(ranges) for ranges in spans),
        chunk_count=start,
        twin_groups=plan.twin_groups,
        state_bytes=STATE_BYTES_PER_ELEMENT * parameter_count,
        log_bytes=get_log_bytes_per_element(plan.snapshot_interval) * parameter_count,
        step_seconds=plan.predicted.step_seconds,
    )


def answer_plan_request(specification: Specification, request: PlanRequest) -> PlanOutline:
    """Return a plan, and what the request's running plan achieves at the same speeds."""
    outline = outline_plan(specification.job, choose_plan(specification, request))
    running = decompress_broadcast(request.running, Plan) if request.running else None
    cluster = scale_cluster(request.cluster, request.speeds)
    if running is None or not {node.name for node in cluster.nodes}.issuperset(running.nodes):
        return outline
    seconds = predict_step_seconds(specification.job, cluster, running)
    return msgspec.structs.replace(outline, running_step_seconds=seconds)


def answer_request(request: Request) -> PlanOutline | Sizing | PlanFailure:
    """Return the plan or sizing for `request`, or why there is none."""
    specification = decompress_value(request.specification, Specification)
    try:
        if isinstance(request, SizingRequest):
            return size_job(specification, request.cluster)
        return answer_plan_request(specification, request)
    except InputError as error:
        return PlanFailure(str(error), is_input_error=True)
    except Exception as error:
        traceback.print_exc()
        return PlanFailure(f"the planner failed: {error!r}", is_input_error=False)


def _read_or_exit(byte_count: int) -> bytes:
    """A killed controller's pipe may end in the middle of a request."""
    if len(data := sys.stdin.buffer.read(byte_count)) < byte_count:
        sys.exit()
    return data


def main() -> None:
    """Serve requests. Anything that the planner prints goes to standard error."""
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # End quietly if the controller was killed.
    output = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    decoder = msgspec.msgpack.Decoder(Request)
    while True:
        prefix = decode_prefix(_read_or_exit(PREFIX_BYTES))
        request = decode_body(decoder, prefix, _read_or_exit(prefix.body_bytes))
        output.write(encode_frame(answer_request(request)))
        output.flush()


if __name__ == "__main__":
    main()
