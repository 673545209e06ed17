from random import Random

from msgspec.structs import replace

from soapstone.planner.planning import build_plan, plan_job, simulate_plan
from soapstone.program.node_program import ActionKind
from soapstone.runtime.action_order import iterate_actions
from soapstone.runtime.executor import Executor
from soapstone.spec.plan import Phase
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job


def build_deferring_plan(job, cluster, name, seed=0):
    strategy = plan_job(job, cluster, name, seed).strategy
    stages = tuple(replace(stage, defer_weight_gradients=True) for stage in strategy.stages)
    tokens = strategy.micro_batch_tokens if name == "random" else job.data.max_sample_tokens
    return build_plan(job, cluster, replace(strategy, stages=stages, micro_batch_tokens=tokens))


def test_only_weight_gradients_move_and_only_while_the_next_action_is_blocked(tmp_path):
    job, cluster = build_tiny_job(tmp_path, global_batch_size=8), build_cluster(3)
    plan = build_deferring_plan(job, cluster, "pipeline")
    ((node,),) = plan.strategy.stages[1].replicas
    actions = simulate_plan(job, cluster, plan).assembly.node_programs[node].actions
    planned = list(iterate_actions(actions, lambda _: False))
    blocked = list(iterate_actions(actions, lambda i: actions[i].kind != ActionKind.OPEN_INBOX))
    assert blocked != planned == sorted(blocked) == list(range(len(actions)))
    fixed = [index for index in blocked if actions[index].task.phase != Phase.WEIGHT_GRADIENT]
    assert fixed == sorted(fixed)
    tasks = [actions[index].task for index in blocked if actions[index].kind == ActionKind.RUN]
    for micro_batch in range(8):
        assert [task.phase for task in tasks if task.micro_batch == micro_batch] == list(Phase)


def test_early_weight_gradients_of_random_strategies_equal_the_reference(tmp_path, monkeypatch):
    random = Random(0)
    monkeypatch.setattr(Executor, "_is_blocked", lambda *_: random.random() < 0.7)
    config = {"num_hidden_layers": 1, "tie_word_embeddings": True}
    job = build_tiny_job(
        tmp_path, packing="document", global_batch_size=12, config=config, last_step=2
    )
    expected = run_reference(job)
    for seed in range(8):
        plan = build_deferring_plan(job, build_cluster(4), "random", seed)
        assert run_engines(job, plan) == expected, seed
