"""Generates the inputs of `benchmarks/commands.py`: corpora, text, checkpoints and job files."""

import json
import os
from pathlib import Path

import numpy as np
import tomlkit
from tokenizers import ByteLevelBPETokenizer

from soapstone.data.indexes import MEGATRON_HEADER, MEGATRON_MAGIC
from soapstone.jobs.resolve import resolve_job
from soapstone.models.build import build_graph
from soapstone.models.export import write_model

FILE_TOKENS = 100_000_000
"""The tokens of each corpus file: 200 MB, so that 10,000 files are 2 TB."""

CHAT_TEMPLATE = (
    "{% for message in messages %}{{ message.role + '\\n' + message.content + '</s>' }}{% endfor %}"
    "{% if add_generation_prompt %}{{ 'assistant\\n' }}{% endif %}"
)

TINY_CONFIG = {
    "model_type": "llama",
    "vocab_size": 256,
    "hidden_size": 32,
    "intermediate_size": 64,
    "num_hidden_layers": 1,
    "num_attention_heads": 2,
}


def write_job(path: Path, config: dict, length: int = 16, batch_size: int = 2, **data) -> Path:
    """Write a one-step job and its config. `data` replaces keys of the `[data]` table."""
    path.with_suffix(".json").write_text(json.dumps(config))
    tokens_path = path.parent / "tokens.bin"
    np.random.default_rng(0).integers(1, 256, 100_000, np.uint16).tofile(tokens_path)
    document = {
        "steps": 1,
        "model": {"config": path.with_suffix(".json").name},
        "data": {"paths": [tokens_path.name], "dtype": "uint16", "sequence_length": length} | data,
        "training": {"global_batch_size": batch_size},
    }
    path.write_text(tomlkit.dumps(document))
    return path


def write_cluster(path: Path, node_count: int) -> Path:
    """Write a cluster file of 16-core machines."""
    nodes = {
        "count": node_count,
        "cores": 16,
        "memory": "64GB",
        "gflops_per_core": 70,
        "network_gbit_s": 10,
        "disk_write_mb_s": 800,
        "disk": "2TB",
        "nodes_per_rack": 24,
    }
    path.write_text(tomlkit.dumps({"nodes": [nodes], "network": {"rack_uplink_gbit_s": 100}}))
    return path


def write_corpus(directory: Path, file_count: int, has_indexes: bool) -> None:
    """Write sparse files. Their indexes link to one, of 100,000 documents of skewed lengths."""
    directory.mkdir()
    weights = np.random.default_rng(0).lognormal(0, 1.2, FILE_TOKENS // 1000)
    ends = np.round(np.cumsum(weights) / weights.sum() * FILE_TOKENS).astype(np.int64)
    lengths = np.diff(ends, prepend=0)
    arrays = (lengths.astype(np.int32), 2 * (ends - lengths), np.arange(len(ends) + 1))
    header = MEGATRON_HEADER.pack(MEGATRON_MAGIC, 1, 8, len(ends), len(ends) + 1)
    (directory / "index").write_bytes(header + b"".join(array.tobytes() for array in arrays))
    for number in range(file_count):
        path = directory / f"{number:06}.bin"
        path.touch()
        os.truncate(path, 2 * FILE_TOKENS)
        if has_indexes:
            path.with_suffix(".idx").symlink_to("index")


def generate_documents(byte_count: int) -> list[str]:
    """Return documents of skewed lengths, whose words have Zipf frequencies."""
    generator = np.random.default_rng(0)
    letters = np.array(list("etaoinshrdlcumwfgypbvké"))
    words = ["".join(generator.choice(letters, 2 + n.bit_length() // 3)) for n in range(60_000)]
    documents, total_bytes = [], 0
    while total_bytes < byte_count:
        indices = generator.zipf(1.1, int(generator.lognormal(5.5, 1.2)) + 1) % len(words)
        documents.append(" ".join([words[index] for index in indices.tolist()]) + ".\n")
        total_bytes += len(documents[-1])
    return documents


def write_json_lines(path: Path, byte_count: int) -> None:
    """Write about `byte_count` bytes of JSON Lines, which repeat after 20 MB."""
    documents = generate_documents(min(byte_count, 20_000_000))
    content = "".join(json.dumps({"text": text}) + "\n" for text in documents).encode()
    with path.open("wb") as file:
        file.writelines([content] * max(1, round(byte_count / len(content))))


def read_documents(path: Path) -> list[str]:
    """Return the texts that `write_json_lines` has written."""
    return [json.loads(line)["text"] for line in path.read_bytes().splitlines()]


def write_chats(path: Path, byte_count: int, reply_count: int) -> None:
    """Write about `byte_count` bytes of chats, whose messages have up to 600 characters."""
    texts = [text[:600] for text in generate_documents(5 * byte_count)]
    roles = ("user", "assistant") * reply_count
    with path.open("w") as file:
        while file.tell() < byte_count:
            messages = [{"role": role, "content": texts.pop()} for role in roles]
            file.write(json.dumps({"messages": messages}) + "\n")


def write_tokenizer(directory: Path, vocabulary_size: int = 32_000) -> None:
    """Train a byte-level BPE tokenizer on the generated text."""
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(
        generate_documents(5_000_000), vocabulary_size, show_progress=False, special_tokens=["</s>"]
    )
    directory.mkdir()
    tokenizer.save(str(directory / "tokenizer.json"))
    (directory / "chat_template.jinja").write_text(CHAT_TEMPLATE)


def write_checkpoint(job_path: Path, directory: Path) -> None:
    """Write random bfloat16 weights for the job's model."""
    job = resolve_job(job_path)
    graph = build_graph(job)
    size = max(chunk.region.element_count for chunk in graph.chunks)
    values = 0.02 * np.random.default_rng(0).standard_normal(size, np.float32)
    write_model(job, graph, lambda c: values[: c.region.element_count], directory, "bfloat16")
