"""Embedding tables that are fetched row by row."""

from collections import Counter

import pytest
from msgspec.structs import replace

from soapstone.models.build import build_graph
from soapstone.planner.planning import plan_job
from soapstone.program import row_lookups
from soapstone.runtime import row_exchange
from soapstone.spec.errors import CorruptionError
from tests.runtime.test_bit_flips import build_case, flip_once
from tests.runtime.test_random_strategies import draw_case
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job


@pytest.fixture(autouse=True)
def fetch_all_tables_by_rows(monkeypatch):
    monkeypatch.setattr(row_lookups, "MIN_TABLE_ELEMENTS", 0)
    monkeypatch.setattr(row_exchange, "_MAX_REQUEST_ROWS", 7)


@pytest.mark.parametrize("seed", range(12))
def test_random_strategies_equal_the_reference(tmp_path, seed):
    job, plan = draw_case(tmp_path, seed)
    assert run_engines(job, plan) == run_reference(job)


@pytest.mark.parametrize(("strategy", "kind"), [("data", "resident"), ("fsdp", "gathered")])
def test_flip_in_a_fetched_row_is_detected(tmp_path, strategy, kind):
    flip_once("weights.rows", bit=0, step=1)
    with pytest.raises(CorruptionError, match=f"a {kind} copy of"):
        run_engines(*build_case(tmp_path, strategy))


def test_the_head_owns_a_tied_table(tmp_path):
    job = build_tiny_job(tmp_path, config={"tie_word_embeddings": True}, last_step=2)
    plan = plan_job(job, build_cluster(2), "pipeline")
    graph = build_graph(job)
    owners = plan.list_owners()[: len(graph.chunks_by_parameter[graph.parameters[0]])]
    assert set(owners) == set(plan.strategy.stages[-1].replicas[0])
    assert run_engines(job, plan) == run_reference(job)


def test_sent_rows_are_bounded_by_the_tokens_and_not_by_the_vocabulary(tmp_path):
    config = {"vocab_size": 20_000, "num_hidden_layers": 1, "tie_word_embeddings": False}
    job = replace(build_tiny_job(tmp_path, config=config), last_step=2)
    sent_bytes = []
    run_engines(
        job,
        plan_job(job, build_cluster(2), "data"),
        before_step=lambda index, engine, step: sent_bytes.append(Counter(engine.work.sent_bytes)),
    )
    totals = sum(sent_bytes, Counter())
    row_bytes = 4 * job.model.config["hidden_size"]
    token_count = job.global_batch_size * job.data.max_sample_tokens
    assert 0 < totals["embedding_rows"] < token_count * row_bytes
    assert 20_000 * row_bytes < totals["weights"] < 30_000 * row_bytes
