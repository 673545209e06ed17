"""Time opening a large corpus, tokenizing, and exporting and importing a model.

python benchmarks/files.py corpus
python benchmarks/files.py tokenize TEXT --tokenizer NAME
python benchmarks/files.py weights CONFIG
"""

import argparse
import resource
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
import numpy as np

from soapstone.data.dataset import freeze_dataset
from soapstone.data.reader import SampleReader
from soapstone.data.tokenize import tokenize_files
from soapstone.models.build import build_graph
from soapstone.models.config import get_default_blocks
from soapstone.models.export import write_model
from soapstone.models.weights import load_initial_weights
from soapstone.spec.job import Dataset, Job
from tests.support.file_selection import select_files
from tests.support.models import read_model


@contextmanager
def report_seconds(label: str) -> Iterator[None]:
    """Print the time that the block takes, and the peak memory of the process so far."""
    start = time.perf_counter()
    yield
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    print(f"{label}: {time.perf_counter() - start:.2f} s, peak memory {peak_mib} MiB")


def time_corpus(directory: Path, _: argparse.Namespace) -> None:
    """Open a sparse corpus of 2 TB in 10,000 files, and read one step's samples twice."""
    for number in range(10_000):
        with (directory / f"{number:05}.bin").open("wb") as file:
            file.truncate(200_000_000)
    for _repeat in range(3):
        with report_seconds("open 10,000 files"):
            urls = select_files([f"{directory}/*.bin"], []).training
            dataset = freeze_dataset(urls, "uint16", 2048, "concatenate", None, 32000)
    reader = SampleReader(dataset)
    for label in ("unverified", "verified"):
        with report_seconds(f"read 2,048 samples from {label} files"):
            for index in np.random.default_rng(1).integers(0, dataset.sample_count, 2048).tolist():
                reader.read_tokens(index)


def time_tokenize(directory: Path, arguments: argparse.Namespace) -> None:
    """Tokenize one file."""
    with report_seconds(f"tokenize {Path(arguments.path).stat().st_size / 1e6:.0f} MB"):
        tokenize_files([arguments.path], arguments.tokenizer, directory / "tokens.bin")


def time_weights(directory: Path, arguments: argparse.Namespace) -> None:
    """Export a model in each dtype, then import each export."""
    model = read_model(arguments.path)
    dataset = Dataset((), 512, "concatenate", None, 1, 1, 512, 512)
    token_block, feature_block = get_default_blocks(model.config, 512)
    job = Job(
        name="files",
        seed=1,
        last_step=1,
        model=model,
        data=dataset,
        global_batch_size=1,
        token_block=token_block,
        feature_block=feature_block,
        arithmetic_version=1,
    )
    graph = build_graph(job)
    dtypes = ("float32", "bfloat16")
    sizes = [chunk.region.element_count for chunk in graph.chunks]
    values = np.random.default_rng(0).standard_normal(max(sizes), np.float32)
    for dtype in dtypes:
        with report_seconds(f"export {dtype}"):
            write_model(job, graph, lambda c: values[: sizes[c.number]], directory / dtype, dtype)
    targets = {number: np.ones(size, np.float32) for number, size in enumerate(sizes)}
    for dtype in dtypes:
        with report_seconds(f"import {dtype}"):
            stored = read_model(init_from=str(directory / dtype))
            load_initial_weights(msgspec.structs.replace(job, model=stored), graph, targets)


def main() -> None:
    """Run the benchmark that the command line names."""
    benchmarks = {"corpus": time_corpus, "tokenize": time_tokenize, "weights": time_weights}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=benchmarks)
    parser.add_argument("path", nargs="?", help="the text file or the model config")
    parser.add_argument("--tokenizer", default="bytes")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        benchmarks[arguments.benchmark](Path(directory), arguments)


if __name__ == "__main__":
    main()
