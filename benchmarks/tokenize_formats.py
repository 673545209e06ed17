"""Compare `soapstone tokenize` in each format with the tokenizers library, on all allowed CPUs.

python -m benchmarks.tokenize_formats TEXT_FILE [--megabytes-per-core 20] [--rounds 3]

Documents are excerpts of TEXT_FILE with log-normal lengths. The command's time includes its start.
The library's is that of `encode_batch_fast` on texts in memory, without reading their ids.
"""

import argparse
import hashlib
import lzma
import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pyarrow.parquet
from tokenizers import Tokenizer

from soapstone.data.hub import locate_source
from soapstone.data.tokenizer_files import resolve_tokenizer

FORMATS = ("jsonl", "jsonl.gz", "jsonl.zst", "jsonl.xz", "parquet", "arrow")
LIBRARY_BATCH_SIZE = 4096


def draw_documents(text: str, character_count: int) -> list[str]:
    """Return excerpts of `text` with about `character_count` characters in all."""
    generator = np.random.default_rng(0)
    documents = []
    while character_count > 0:
        start = generator.integers(len(text))
        documents.append(text[start : start + 1 + int(generator.lognormal(7.5, 1))])
        character_count -= len(documents[-1])
    return documents


def write_corpus(path: Path, documents: list[str]) -> Path:
    """Write `documents` in the format that the name of `path` has."""
    table = pyarrow.table({"text": documents})
    if path.suffix == ".parquet":
        pyarrow.parquet.write_table(table, path)
    elif path.suffix == ".arrow":
        with pyarrow.ipc.new_stream(path, table.schema) as writer:
            writer.write_table(table, 1000)
    else:
        is_xz = path.suffix == ".xz"
        with lzma.open(path, "wb", preset=0) if is_xz else pyarrow.output_stream(path) as stream:
            stream.write(msgspec.json.Encoder().encode_lines({"text": text} for text in documents))
    return path


def run_tokenize(path: Path, tokenizer: str, samples_memory: bool = False) -> tuple[float, int]:
    """Return the seconds and, with `samples_memory`, the peak PSS of all processes together."""
    command = [sys.executable, "-m", "soapstone", "tokenize", path, "--tokenizer", tokenizer]
    start_time = time.perf_counter()
    process = psutil.Popen([*command, "--output", path.parent / "t.bin"], stdout=subprocess.DEVNULL)
    peak_bytes = 0
    while samples_memory and process.poll() is None:
        with suppress(psutil.Error):
            processes = [process, *process.children()]
            peak_bytes = max(peak_bytes, sum(item.memory_full_info().pss for item in processes))
        time.sleep(0.2)
    assert process.wait() == 0
    return time.perf_counter() - start_time, peak_bytes


def time_library(tokenizer: Tokenizer, documents: list[str]) -> float:
    """Return the seconds in which the library encodes `documents` on its own threads."""
    start_time = time.perf_counter()
    for start in range(0, len(documents), LIBRARY_BATCH_SIZE):
        batch = documents[start : start + LIBRARY_BATCH_SIZE]
        tokenizer.encode_batch_fast(batch, add_special_tokens=False)
    return time.perf_counter() - start_time


def main() -> None:
    """Print the rates of each round, and then the memory for one and ten times the input."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--tokenizer", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--megabytes-per-core", type=float, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--memory-formats", nargs="*", default=FORMATS)
    arguments = parser.parse_args()
    megabytes = arguments.megabytes_per_core * len(os.sched_getaffinity(0))
    documents = draw_documents(arguments.path.read_text(), int(megabytes * 1e6))
    name = resolve_tokenizer(locate_source(arguments.tokenizer), "--tokenizer")
    with tempfile.TemporaryDirectory() as temporary:
        directory = Path(temporary)
        paths = [write_corpus(directory / f"a.{suffix}", documents) for suffix in FORMATS]
        run_tokenize(write_corpus(directory / "warmup.jsonl", documents[:1]), name)
        digests = set()
        for _ in range(arguments.rounds):
            library_seconds = time_library(Tokenizer.from_file(f"{name}/tokenizer.json"), documents)
            print(f"library: {megabytes / library_seconds:.1f} MB/s", end="")
            for path in paths:
                seconds, _ = run_tokenize(path, name)
                digests.add(hashlib.sha256((directory / "t.bin").read_bytes()).digest())
                print(f"; {path.name} {library_seconds / seconds:.0%}", end="")
            print(flush=True)
            assert len(digests) == 1
        for suffix in arguments.memory_formats:
            for factor in (1, 10):
                path = write_corpus(directory / f"b.{suffix}", documents * factor)
                seconds, peak_bytes = run_tokenize(path, name, samples_memory=True)
                path.unlink()
                print(
                    f"{suffix}, {factor * megabytes:.0f} MB: {peak_bytes / 1e6:.0f} MB of memory, "
                    f"{factor * megabytes / seconds:.1f} MB/s",
                    flush=True,
                )


if __name__ == "__main__":
    main()
