"""Embedding tables of which a node has memory for only the rows of one batch."""

import mmap
import random
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.graph.operator import ParameterShard
from soapstone.models.build import build_graph
from soapstone.planner.planning import plan_job
from soapstone.program.sparse_tables import compute_table_share
from soapstone.runtime.arena import SparseTable
from soapstone.spec.errors import CorruptionError
from tests.support.bit_flips import flip_random_bit
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job

BATCH_TOKENS = 4 * 8
EXCLUSIVE_PAGE_BIT = 56


def build_case(directory, strategy, precision="fp32", is_tied=False):
    job = build_tiny_job(
        directory,
        config={"num_hidden_layers": 1, "vocab_size": 12_000, "tie_word_embeddings": is_tied},
        sequence_length=8,
        global_batch_size=4,
        feature_block=512,
        last_step=2,
        precision=precision,
        validation_token_count=100,
        validate_every=1,
    )
    table = build_graph(job).parameters[0]
    assert compute_table_share(ParameterShard(table, table.region), BATCH_TOKENS) < 0.5
    return job, plan_job(job, build_cluster(2), strategy)


def count_written_pages(matrix):
    """Return the pages of `matrix` that were written. Others map the shared zero page."""
    with Path("/proc/self/pagemap").open("rb", buffering=0) as file:
        file.seek(matrix.ctypes.data // mmap.PAGESIZE * 8)
        entries = np.frombuffer(file.read(-(-matrix.nbytes // mmap.PAGESIZE) * 8), np.int64)
    return int((entries >> EXCLUSIVE_PAGE_BIT & 1).sum())


@pytest.mark.parametrize(
    ("strategy", "precision", "is_tied"),
    [("data", "int8", False), ("pipeline", "fp32", True), ("pipeline", "bf16", False)],
)
def test_a_batch_writes_only_the_pages_of_its_rows(
    tmp_path, monkeypatch, strategy, precision, is_tied
):
    page_counts = []
    release_pages = SparseTable.release_pages

    def count_and_release(table):
        page_counts.append(count_written_pages(table.matrix))
        release_pages(table)
        assert count_written_pages(table.matrix) == 0

    monkeypatch.setattr(SparseTable, "release_pages", count_and_release)
    job, plan = build_case(tmp_path, strategy, precision, is_tied)
    assert run_engines(job, plan) == run_reference(job)
    assert 0 < max(page_counts) <= 2 * BATCH_TOKENS


def test_all_nodes_own_a_sparse_table_and_a_large_batch_makes_it_whole(tmp_path):
    job, plan = build_case(tmp_path, "pipeline")
    graph = build_graph(job)
    chunk_count = len(graph.chunks_by_parameter[graph.parameters[0]])
    assert set(plan.list_owners()[:chunk_count]) == {0, 1}
    plan = plan_job(replace(job, global_batch_size=64), build_cluster(2), "pipeline")
    assert len(set(plan.list_owners()[:chunk_count])) == 1


@pytest.mark.parametrize("step", [0, 2])
def test_flip_in_a_row_is_detected_before_it_is_released(tmp_path, step):
    """The weights of step 2 are used only by a validation."""
    flip_counts = []

    def flip_row(arrays, **values):
        if values["step"] == step and arrays[0].ndim == 1 and not flip_counts:
            flip_counts.append(1)
            flip_random_bit(arrays[:1], random.Random(0), bit=0)

    set_failpoint("weights.resident", flip_row)
    with pytest.raises(CorruptionError, match="a resident copy of embedding"):
        run_engines(*build_case(tmp_path, "pipeline"))
