"""Times `tokenize` on one corpus in each format, beside the tokenizers library alone.

    python -m benchmarks.tokenize_formats TOKENIZER --megabytes 400

The corpus is Python's own source files in shuffled documents. The library gets its texts from
memory, and keeps no ids. Memory is the peak sum of the proportional set sizes of all processes.
"""

import argparse
import contextlib
import gzip
import itertools
import json
import lzma
import random
import shutil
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


def write_inputs(directory, texts, suffixes):
    """Write the parts that `directory` lacks."""
    for suffix, index in itertools.product(suffixes, range(PART_COUNT)):
        if not (path := directory / f"{index}.{suffix}").exists():
            write_part(path, texts[index::PART_COUNT], suffix)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("tokenizer", help="A directory with tokenizer.json.")
    add("--megabytes", type=int, default=400)
    add("--library-megabytes", type=int, help="Time the library on this part. Default: all.")
    add("--repeats", type=int, default=3)
    add("--formats", nargs="+", default=FORMATS)
    add("--input-directory", type=Path, help="Keep the inputs of --megabytes here, and reuse them.")
    options = parser.parse_args()
    texts = build_texts(options.megabytes)
    library_megabytes = options.library_megabytes or options.megabytes
    with tempfile.TemporaryDirectory() as name:
        directory = options.input_directory or Path(name)
        write_inputs(directory, texts, options.formats)
        del texts[library_megabytes * 10**6 // DOCUMENT_CHARACTERS :]
        for _ in range(options.repeats):
            library_rate = library_megabytes / time_library(options.tokenizer, texts)
            print(f"library: {library_rate:.1f} MB/s", flush=True)
            for suffix in options.formats:
                arguments = ("--tokenizer", options.tokenizer, "--output", f"{name}/output/")
                seconds, peak_bytes = time_command([directory / f"?.{suffix}", *arguments])
                shutil.rmtree(f"{name}/output")
                rate = options.megabytes / seconds
                print(
                    f"{suffix}: {rate:.1f} MB/s, {rate / library_rate:.0%} of the library, "
                    f"{peak_bytes >> 20} MiB",
                    flush=True,
                )


if __name__ == "__main__":
    main()
