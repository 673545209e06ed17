"""Run `soapstone ARGUMENTS`, and append the events of its controller or node to the file TRACE.

python -m benchmarks.churn_profile.traced_member TRACE ARGUMENTS
"""

import sys
import time
from pathlib import Path

from benchmarks.time_profile.trace import TraceWriter
from benchmarks.time_profile.traced_node import observe_calls
from soapstone.cli.main import main as run_command
from soapstone.node import zygote


def observe_controller(trace: TraceWriter) -> None:
    """Record the phases of all jobs. `values["job"]` numbers them by their first event."""
    from soapstone.controller.job.commit import Committer
    from soapstone.controller.job.machine import JobMachine
    from soapstone.controller.job.plans import PlanSelector
    from soapstone.controller.job.run import Run
    from soapstone.controller.nodes.membership import Membership
    from soapstone.controller.term.active import ActiveController
    from soapstone.protocol.encoding import decompress_broadcast
    from soapstone.spec.plan import Plan

    job_numbers: dict[str, int] = {}

    def record_event(name: str, job_id: str, generation: int = 0, **values: float) -> None:
        number = job_numbers.setdefault(job_id, len(job_numbers))
        trace.record_event(name, generation, values={"job": number, **values})

    @observe_calls(JobMachine, "__init__")
    def record_submission(_, __, machine, *___, **____):
        record_event("submitted", machine.context.job_id)

    @observe_calls(JobMachine, "_handle_fault")
    def record_fault(_, __, machine, fault):
        record_event(f"fault:{fault.kind}", machine.context.job_id)

    @observe_calls(JobMachine, "restart")
    def record_restart(*arguments, **_):
        record_event("restart", arguments[2].context.job_id)

    @observe_calls(JobMachine, "_record_blocked_state")
    def record_pause(_, __, machine, blocked):
        if blocked.state == "paused":
            record_event("paused", machine.context.job_id)

    @observe_calls(ActiveController, "request_plan")
    def record_request(_, __, ___, request):
        record_event(f"request:{describe_request(request)}", request.job_id)

    @observe_calls(PlanSelector, "handle_plan")
    def record_plan(_, __, ___, request, ____):
        record_event(f"plan:{describe_request(request)}", request.job_id)

    @observe_calls(Run, "start")
    def record_start(_, __, run, *___, **____):
        plan = decompress_broadcast(run.outline.plan, Plan)
        replica_counts = [len(stage.replicas) for stage in plan.strategy.stages]
        record_event(
            "start",
            run._context.job_id,
            run.generation,
            nodes=plan.node_count,
            stages=len(replica_counts),
            min_replicas=min(replica_counts),
            micro_batches=plan.schedule.micro_batch_count,
            retains=plan.strategy.retains_gradients,
        )

    @observe_calls(Run, "_broadcast")
    def record_broadcast(_, __, run, message_type, **___):
        record_event(message_type.__name__, run._context.job_id, run.generation)

    @observe_calls(Committer, "commit_step")
    def record_commit(_, __, ___, run, ____):
        record_event("commit", run._context.job_id, run.generation)

    @observe_calls(Membership, "add_member")
    def record_join(*_, **__):
        trace.record_event("joined")


def describe_request(request) -> str:
    if request.previous is None:
        return "background" if request.is_background else "first"
    return "growth" if request.is_background else "repair"


def observe_workers(trace: TraceWriter) -> None:
    """Record the time of each piece of a task, and the ends of a worker's phases."""
    from soapstone.runtime.engine import Engine
    from soapstone.runtime.executor import Executor
    from soapstone.runtime.kept_work import KeptWork
    from soapstone.runtime.worker import _Worker

    @observe_calls(Executor, "_continue_piece")
    def record_piece(start_time, *_):
        trace.record_event("piece", values={"seconds": time.monotonic() - start_time})

    @observe_calls(KeptWork, "start_ledger")
    def record_units(_, __, kept_work, *___):
        trace.record_event("kept", values={"units": kept_work.unit_count})

    for name, owner, method in (
        ("carryover", Engine, "build_carryover"),
        ("engine", Engine, "__init__"),
        ("load", _Worker, "_load_state"),
        ("update", Engine, "apply_update"),
    ):

        @observe_calls(owner, method)
        def record_phase(start_time, *_, name=name, **__):
            trace.record_event(name, values={"seconds": time.monotonic() - start_time})


def main() -> None:
    trace = TraceWriter(Path(sys.argv.pop(1)))
    if sys.argv[1] == "controller":
        observe_controller(trace)
    observe_calls(zygote, "prepare_kernels")(lambda *_: observe_workers(trace))
    run_command()


if __name__ == "__main__":
    main()
