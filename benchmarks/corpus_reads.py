"""Counts the bytes that all nodes read in a step, with the blocks and segments of a 2 TB corpus.

Run from the repository root: python -m benchmarks.corpus_reads [--shards 2] [--nodes 3]
Each Megatron shard has a million documents, and 2 GB. The nodes are engines in this process.
"""

import argparse
import shutil
import tempfile
from itertools import pairwise
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.submission import count_read_bytes
from soapstone.data import dataset, freezing
from soapstone.data.indexes import MEGATRON_HEADER, MEGATRON_MAGIC
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.spec.job import Job
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines

CORPUS_BYTES = 2 * 10**12
DOCUMENT_COUNT = 1_000_000
CONFIG = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 3, "head_dim": 16}
CONFIG |= {"num_attention_heads": 1, "num_key_value_heads": 1, "max_position_embeddings": 2048}


def write_shard(path: Path, seed: int) -> None:
    """Write uint16 tokens in documents of log-normal lengths, and their index."""
    generator = np.random.default_rng(seed)
    lengths = np.maximum(2, generator.lognormal(6.3, 1.1, DOCUMENT_COUNT)).astype(np.int32)
    offsets = 2 * (np.cumsum(lengths, dtype=np.int64) - lengths)
    header = MEGATRON_HEADER.pack(MEGATRON_MAGIC, 1, 8, DOCUMENT_COUNT, DOCUMENT_COUNT + 1)
    arrays = lengths, offsets, np.arange(DOCUMENT_COUNT + 1)
    path.with_suffix(".idx").write_bytes(header + b"".join(array.tobytes() for array in arrays))
    np.resize(generator.integers(1, 16, 1_000_003, np.uint16), lengths.sum()).tofile(path)


def resolve_large_job(directory: Path, packing: str, batch_size: int) -> Job:
    """Return the job, divided into blocks and segments as if it had `CORPUS_BYTES`."""
    data = {"paths": ["corpus/*.bin"], "packing": packing, "sequence_length": 2048}
    path = write_job_file(
        directory, config=CONFIG, steps=4, data=data, training={"global_batch_size": batch_size}
    )
    block_bytes = freezing.choose_block_bytes(CORPUS_BYTES)
    segment_tokens = dataset._choose_segment_tokens(CORPUS_BYTES // 2)
    with (
        mock.patch.object(freezing, "choose_block_bytes", return_value=block_bytes),
        mock.patch.object(dataset, "_choose_segment_tokens", return_value=segment_tokens),
    ):
        return resolve_job(path)


def report_reads(label: str, job: Job, node_count: int) -> None:
    """Print the bytes of step 3, which are read during step 2."""
    counts: dict[int, int] = {}
    plan = plan_job(job, build_cluster(node_count), "pipeline")
    run_engines(job, plan, before_step=lambda *a: counts.setdefault(a[-1], count_read_bytes()))
    read_bytes = [stop - start for start, stop in pairwise(counts.values())][1]
    token_bytes = 2 * job.global_batch_size * job.data.mean_sample_tokens
    print(
        f"{label}: {read_bytes / 1e6:.1f} MB a step, {read_bytes / job.global_batch_size:,.0f} "
        f"bytes a sample, {read_bytes / token_bytes:.1f} times the tokens",
        flush=True,
    )


def main() -> None:
    """Measure both packings with the entries in `.soapstone/`, and then without them."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--batch-size", type=int, default=256)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "corpus").mkdir()
        for index in range(options.shards):
            write_shard(directory / f"corpus/{index:04}.bin", index)
        packings = ("concatenate", "document")
        jobs = [resolve_large_job(directory, packing, options.batch_size) for packing in packings]
        for job in jobs:
            report_reads(job.data.packing, job, options.nodes)
        entries = directory / "corpus/.soapstone"
        entry_bytes = sum(path.stat().st_size for path in entries.iterdir())
        print(f"entries: {entry_bytes / options.shards / 1e6:.1f} MB a shard")
        shutil.rmtree(entries)
        for job in jobs:
            report_reads(f"{job.data.packing}, without entries", job, options.nodes)


if __name__ == "__main__":
    main()
