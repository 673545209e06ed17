"""Time `submit` of one corpus by several users, and count the bytes that each command reads."""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

COMMAND = (sys.executable, "-m", "soapstone")
CONFIG = {"model_type": "llama", "vocab_size": 32000, "hidden_size": 32, "intermediate_size": 64}
CONFIG |= {"num_hidden_layers": 1, "num_attention_heads": 2}
JOB = """steps = 2
model.config = "config.json"
data = { paths = ["corpus/*.bin"], dtype = "uint16", sequence_length = 32 }
training.global_batch_size = 4
"""


def count_read_bytes() -> int:
    """Return the bytes that this process and its ended children have read."""
    match = re.search(r"rchar: (\d+)", Path("/proc/self/io").read_text())
    assert match is not None
    return int(match[1])


def write_corpus(directory: Path, file_count: int, file_bytes: int) -> None:
    """Write a job whose files have distinct content."""
    (directory / "config.json").write_text(json.dumps(CONFIG))
    (directory / "job.toml").write_text(JOB)
    (directory / "corpus").mkdir()
    tokens = np.random.default_rng(0).integers(1, 32000, file_bytes // 2, np.uint16)
    for index in range(file_count):
        tokens[:2] = divmod(index, 32000)
        tokens.tofile(directory / f"corpus/{index:06}.bin")


def time_submissions(directory: Path, corpus_bytes: int) -> None:
    """Submit the job in `directory` four times, each with an empty home cache."""
    cluster = json.loads((directory / "cluster/cluster.json").read_text())
    variables = {"SOAPSTONE_ADDRESS": cluster["address"], "SOAPSTONE_TOKEN": cluster["token"]}
    for index in range(4):
        environment = os.environ | variables | {"XDG_CACHE_HOME": str(directory / f"user{index}")}
        start_bytes = count_read_bytes()
        start_time = time.perf_counter()
        output = subprocess.check_output(
            [*COMMAND, "submit", "job.toml"], cwd=directory, env=environment
        )
        seconds = time.perf_counter() - start_time
        read_bytes = count_read_bytes() - start_bytes
        print(
            f"user {index}: {seconds:.1f} s, {read_bytes / 1e6:.0f} MB read with pipes and "
            f"Python's modules, {read_bytes / corpus_bytes:.2%} of the corpus",
            flush=True,
        )
        subprocess.check_output([*COMMAND, "cancel", output.strip()], env=environment)
    entry_bytes = sum(path.stat().st_size for path in directory.glob("corpus/.soapstone/*"))
    print(f"cache entries: {entry_bytes / 1e6:.1f} MB, {entry_bytes / corpus_bytes:.2%}")


def main() -> None:
    """Run the benchmark on a local cluster."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--file-bytes", type=int, default=65536)
    parser.add_argument("--read-only", action="store_true", help="forbid entries beside the files")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_corpus(directory, options.files, options.file_bytes)
        if options.read_only:
            (directory / "corpus/.soapstone").touch()
        command = [*COMMAND, "local", "--directory", "cluster", "--nodes", "1"]
        with subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL) as cluster:
            try:
                while not (directory / "cluster/cluster.json").exists() and cluster.poll() is None:
                    time.sleep(0.1)
                time_submissions(directory, options.files * options.file_bytes)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
