"""A plan counts what grows with the job, and the search plans whatever a baseline does."""

import pytest
from msgspec.structs import replace

from soapstone.models.build import build_graph
from soapstone.planner.cost.durability import get_disk_bytes_per_element
from soapstone.planner.planning import adapt_plan, check_fit, plan_job
from soapstone.planner.problem import Problem
from soapstone.program.shards import MAX_TILE_COUNT, TokenBudget, list_tiles
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from soapstone.spec.plan import Split
from tests.support.jobs import build_tiny_job
from tests.support.planning import describe_cluster, describe_job


def predict_memory(job):
    return plan_job(job, describe_cluster(1), "data").predicted.peak_memory_bytes


def test_the_rotary_table_is_planned():
    job = describe_job(64, 1, sequence_length=131072, batch_size=1)
    assert Problem(job, describe_cluster(1)).worker_job_bytes > 131072 * 64 * 4


def test_the_catalog_of_kept_steps_is_planned():
    job = replace(describe_job(64, 8), last_step=66)
    kept_job = replace(job, checkpoint=Checkpoint(keep_every=1))
    chunk_count = len(Problem(job, describe_cluster(1)).chunk_sizes)
    assert predict_memory(kept_job) - predict_memory(job) >= 64 * chunk_count * 480


@pytest.mark.parametrize(("url", "mebibytes"), [("/backups", 104), ("s3://backups", 200)])
def test_the_writer_of_backups_is_planned(url, mebibytes):
    job = describe_job(64, 1)
    backed_up_job = replace(job, checkpoint=Checkpoint(backup_url=url))
    assert predict_memory(backed_up_job) - predict_memory(job) >= mebibytes << 20


def test_the_client_that_reads_a_corpus_from_s3_is_planned(tmp_path):
    job = build_tiny_job(tmp_path)
    (item,) = job.data.files
    item = replace(item, file=replace(item.file, url="s3://corpus/tokens.bin"))
    remote_job = replace(job, data=replace(job.data, files=(item,)))
    assert predict_memory(remote_job) - predict_memory(job) >= 48 << 20


@pytest.mark.parametrize("strategy", ["search", "data", "pipeline"])
def test_an_earlier_releases_job_fits_without_the_memory_that_it_was_not_accepted_with(strategy):
    job = describe_job(64, 2, vocabulary_size=256, checkpoint=Checkpoint(backup_url="s3://backups"))
    stored_job = replace(job, gradient_version=2)
    small = describe_cluster(2, memory_bytes=280 << 20)
    with pytest.raises(InputError, match="does not fit"):
        check_fit(job, small, strategy)
    check_fit(stored_job, small, strategy)
    assert plan_job(stored_job, small, strategy).predicted.peak_memory_bytes <= 280 << 20
    assert predict_memory(stored_job) == predict_memory(job)


def test_the_step_that_keep_every_always_keeps_is_planned():
    job = replace(describe_job(), last_step=10, checkpoint=Checkpoint(keep_every=2))
    limited_job = replace(job, checkpoint=Checkpoint(keep_every=2, keep_latest=1))
    assert get_disk_bytes_per_element(job, 1) == get_disk_bytes_per_element(limited_job, 1)


def test_a_given_plan_whose_owners_do_not_fit_is_refused():
    job = describe_job()
    plan = plan_job(job, describe_cluster(2), "pipeline")
    plan = replace(plan, schedule=replace(plan.schedule, slots=((1,), (1,))))
    plan = adapt_plan(job, describe_cluster(2), plan)
    cluster = describe_cluster(2, memory_bytes=plan.predicted.peak_memory_bytes + (20 << 20))
    with pytest.raises(InputError, match="the given plan does not fit: node0 needs"):
        adapt_plan(job, cluster, replace(plan, owners=((len(plan.list_owners()), 0),)))


def test_a_huge_micro_batch_is_refused_without_lowering(monkeypatch):
    job = describe_job()
    cluster = describe_cluster(2)
    plan = plan_job(job, cluster, "tensor")
    plan = replace(plan, strategy=replace(plan.strategy, micro_batch_tokens=1 << 24))
    monkeypatch.delattr("soapstone.planner.assembly.lower_strategy")
    with pytest.raises(InputError, match="of memory for the output of"):
        adapt_plan(job, cluster, plan)


def test_a_huge_sequence_length_is_refused_before_the_graph_is_analyzed():
    with pytest.raises(InputError, match="the limit is 16777216"):
        Problem(describe_job(64, 1, sequence_length=1 << 30), describe_cluster(2))


@pytest.mark.parametrize(
    ("shape", "sequence_length", "batch_size", "node_count"),
    [((256, 1), 64, 17, 4), ((256, 4), 2048, 2, 3)],
)
def test_the_search_matches_a_baseline_at_its_least_memory(
    shape, sequence_length, batch_size, node_count
):
    job = describe_job(
        *shape, vocabulary_size=8000, sequence_length=sequence_length, batch_size=batch_size
    )
    refused_bytes = 0
    fitting_bytes = 1 << 30
    while fitting_bytes - refused_bytes > 1 << 20:
        memory_bytes = (refused_bytes + fitting_bytes) // 2
        try:
            plan = plan_job(job, describe_cluster(node_count, memory_bytes=memory_bytes), "tensor")
            fitting_bytes = memory_bytes
        except InputError:
            refused_bytes = memory_bytes
    cluster = describe_cluster(node_count, memory_bytes=fitting_bytes)
    check_fit(job, cluster)
    assert plan_job(job, cluster).predicted.step_seconds <= 1.1 * plan.predicted.step_seconds


def test_a_sample_of_millions_of_tokens_is_refused_without_estimates(monkeypatch):
    def fail_enumeration(problem, name):
        raise AssertionError("strategies are estimated for a sample that fits no node")

    monkeypatch.setattr("soapstone.planner.fit_check.list_quick_candidates", fail_enumeration)
    with pytest.raises(InputError, match="does not fit"):
        check_fit(describe_job(sequence_length=1 << 24), describe_cluster(4))


def test_the_tiles_of_the_longest_sample_are_bounded():
    job = describe_job(64, 1, sequence_length=1 << 24)
    loss = build_graph(job).operators[-1]
    tiles = list_tiles(loss, Split(), TokenBudget(job, 1 << 24))
    assert len(tiles) == MAX_TILE_COUNT
    assert sum(len(placed.shard.tokens) for (placed,) in tiles) == 1 << 24
