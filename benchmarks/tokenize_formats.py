"""Times `tokenize` on one corpus in each format, beside the tokenizers library alone.

    python -m benchmarks.tokenize_formats TOKENIZER --megabytes 400

The corpus is Python's own source files in shuffled documents. The library gets its texts from
memory, and keeps no ids. Memory is the peak sum of the proportional set sizes of all processes.
"""

import argparse
import contextlib
import gzip
import json
import lzma
import random
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

import psutil
import pyarrow
import pyarrow.parquet
from tokenizers import Tokenizer

from soapstone.data.tokenizer import load_encoder

DOCUMENT_CHARACTERS = 4000
PART_COUNT = 8
FORMATS = ("jsonl", "jsonl.gz", "jsonl.zst", "jsonl.xz", "parquet", "arrow")


def build_texts(megabytes):
    paths = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    source = "".join(path.read_text(errors="replace") for path in paths)
    generator = random.Random(0)
    count = megabytes * 10**6 // DOCUMENT_CHARACTERS
    starts = (generator.randrange(len(source) - DOCUMENT_CHARACTERS) for _ in range(count))
    return [source[start : start + DOCUMENT_CHARACTERS] for start in starts]


def write_part(path, texts, suffix):
    table = pyarrow.table({"text": texts})
    if suffix == "parquet":
        pyarrow.parquet.write_table(table, path)
    elif suffix == "arrow":
        with pyarrow.ipc.new_stream(path, table.schema) as writer:
            writer.write_table(table, max_chunksize=1000)
    else:
        content = "".join(json.dumps({"text": text}) + "\n" for text in texts).encode()
        compressors = {
            "jsonl": lambda: content,
            "jsonl.gz": lambda: gzip.compress(content, 4),
            "jsonl.zst": lambda: pyarrow.compress(content, "zstd", asbytes=True),
            "jsonl.xz": lambda: lzma.compress(content, preset=0),
        }
        path.write_bytes(compressors[suffix]())


def time_library(directory, texts):
    tokenizer = Tokenizer.from_str(load_encoder(directory).pipeline)
    started_at = time.perf_counter()
    for start in range(0, len(texts), 4096):
        tokenizer.encode_batch_fast(texts[start : start + 4096], add_special_tokens=False)
    return time.perf_counter() - started_at


def time_command(arguments):
    """Return the seconds and the peak bytes of `soapstone tokenize`."""
    started_at = time.perf_counter()
    command = [sys.executable, "-m", "soapstone", "tokenize", *map(str, arguments)]
    process = psutil.Popen(command, stdout=subprocess.DEVNULL)
    peak_bytes = 0
    while True:
        with contextlib.suppress(psutil.TimeoutExpired):
            assert process.wait(1.0) == 0
            return time.perf_counter() - started_at, peak_bytes
        with contextlib.suppress(psutil.Error):
            members = [process, *process.children()]
            peak_bytes = max(peak_bytes, sum(item.memory_full_info().pss for item in members))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tokenizer", help="A directory with tokenizer.json.")
    parser.add_argument("--megabytes", type=int, default=400)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--formats", nargs="+", default=FORMATS)
    options = parser.parse_args()
    texts = build_texts(options.megabytes)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        for suffix in options.formats:
            for index in range(PART_COUNT):
                write_part(directory / f"{index}.{suffix}", texts[index::PART_COUNT], suffix)
        for _ in range(options.repeats):
            library_seconds = time_library(options.tokenizer, texts)
            print(f"library: {options.megabytes / library_seconds:.1f} MB/s", flush=True)
            for suffix in options.formats:
                arguments = ("--tokenizer", options.tokenizer, "--output", f"{directory}/output/")
                seconds, peak_bytes = time_command([directory / f"?.{suffix}", *arguments])
                print(
                    f"{suffix}: {options.megabytes / seconds:.1f} MB/s, "
                    f"{library_seconds / seconds:.0%} of the library, {peak_bytes >> 20} MiB",
                    flush=True,
                )


if __name__ == "__main__":
    main()
