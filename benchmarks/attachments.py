"""Time resolving, storing and reading a large tokenizer, on a controller with three etcd members.

Usage: python -m benchmarks.attachments
"""

import random
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace
from tokenizers import Tokenizer, models, pre_tokenizers

from soapstone.jobs.resolve import resolve_job
from soapstone.models.attachments import collect_tokenizer
from soapstone.protocol.encoding import compress_value
from soapstone.spec.attachments import list_block_ids
from soapstone.spec.job import Model
from tests.support.commands import write_job_file
from tests.support.controllers import ControllerProcess
from tests.support.etcd import EtcdCluster

VOCABULARY_SIZE = 400_000


def write_tokenizer(directory: Path, seed: int) -> int:
    """Write a byte-level BPE tokenizer with random merges, and return its size in bytes."""
    generator = random.Random(seed)
    tokens = sorted(pre_tokenizers.ByteLevel.alphabet())
    vocabulary = {token: index for index, token in enumerate(tokens)}
    merges = []
    while len(tokens) < VOCABULARY_SIZE:
        pair = (generator.choice(tokens), generator.choice(tokens[64:90]))
        if vocabulary.setdefault("".join(pair), len(tokens)) == len(tokens):
            tokens.append("".join(pair))
            merges.append(pair)
    directory.mkdir()
    Tokenizer(models.BPE(vocabulary, merges)).save(str(directory / "tokenizer.json"))
    return (directory / "tokenizer.json").stat().st_size


def time_call(label: str, function, *arguments):
    """Print the seconds of one call, and return its result."""
    started_at = time.perf_counter()
    result = function(*arguments)
    print(f"  {label}: {time.perf_counter() - started_at:.2f} s")
    return result


def measure_tokenizer(client, directory: Path, seed: int) -> None:
    """Print the times and sizes for one new tokenizer."""
    path = write_job_file(
        directory,
        config={"vocab_size": VOCABULARY_SIZE},
        model={"tokenizer": "tokenizer"},
        data={"dtype": "uint32"},
    )
    (directory / "tokens.bin").write_bytes(b"".join(i.to_bytes(4, "little") for i in range(999)))
    print(f"tokenizer of {write_tokenizer(directory / 'tokenizer', seed):,} bytes")
    job = time_call("resolve", resolve_job, path)
    time_call("first submission", client.submit_job, job)
    time_call("second submission", client.submit_job, job)
    assert time_call("read for an export", collect_tokenizer, job, client.read_attachment_block)
    stored_bytes = sum(len(client.read_attachment_block(key)) for key in list_block_ids(job))
    job_without_tokenizer = replace(job, model=Model(job.model.config))
    job_bytes = len(compress_value(job)) - len(compress_value(job_without_tokenizer))
    print(f"  {stored_bytes:,} bytes stored once, and {job_bytes:,} more in each job")


def main() -> None:
    with tempfile.TemporaryDirectory() as name, EtcdCluster(Path(name)) as etcd:
        (Path(name) / "controller").mkdir()
        with ControllerProcess(Path(name) / "controller", etcd=etcd.options) as controller:
            controller.client.list_jobs()
            for seed in range(3):
                measure_tokenizer(controller.client, Path(name) / f"job{seed}", seed)


if __name__ == "__main__":
    main()
