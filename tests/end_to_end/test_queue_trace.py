"""A small version of the trace of `benchmarks/queue_trace.py`."""

from tests.support.queue_trace import TraceOptions, replay_trace


def test_every_users_jobs_finish_correctly_while_a_node_and_a_controller_fail(tmp_path):
    options = TraceOptions(
        node_count=4,
        heavy_user_count=2,
        light_user_count=4,
        heavy_job_count=10,
        light_job_count=4,
        heavy_step_count=40,
    )
    trace = replay_trace(tmp_path, options)
    assert [name.rstrip("012") for _, name in trace.faults] == ["node", "controller"]
    assert len(trace.histories) == 14
