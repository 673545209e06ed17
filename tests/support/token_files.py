"""Write documents in each supported token format, independently of the product's writer."""

import struct

import numpy as np

from soapstone.data.dataset import freeze_dataset
from soapstone.data.reader import SampleReader
from tests.support.file_selection import select_files

MEGATRON_CODES = {"uint8": 1, "int8": 2, "int16": 3, "int32": 4, "int64": 5, "uint16": 8}


def generate_documents(count=60, vocabulary_size=100, seed=0):
    """Return documents of skewed lengths, each ending with id 0. Some are only that id."""
    generator = np.random.default_rng(seed)
    lengths = generator.lognormal(1.5, 1.3, count).astype(int)
    return [np.append(generator.integers(1, vocabulary_size, length), 0) for length in lengths]


def write_headerless(path, documents, dtype="uint16"):
    """Write the bare tokens."""
    np.concatenate(documents).astype(dtype).tofile(path)
    return path


def write_numpy(path, documents, dtype="uint16"):
    """Write a NumPy file."""
    with path.open("wb") as file:
        np.save(file, np.concatenate(documents).astype(dtype))
    return path


def write_llmc(path, documents, dtype="uint16"):
    """Write an llm.c file."""
    tokens = np.concatenate(documents).astype(dtype)
    header = np.zeros(256, np.int32)
    header[:3] = (20240520, 1, len(tokens)) if dtype == "uint16" else (20240801, 7, len(tokens))
    path.write_bytes(header.tobytes() + tokens.tobytes())
    return path


def write_datatrove(path, documents, dtype="uint16"):
    """Write a `.ds` file and its `.ds.index`."""
    np.cumsum([len(document) for document in documents]).astype("<u8").tofile(f"{path}.index")
    return write_headerless(path, documents, dtype)


def write_megatron(path, documents, dtype="uint16"):
    """Write a `.bin` file and its `.idx`, with up to 7 tokens in each sequence."""
    sequences = [[len(d[start : start + 7]) for start in range(0, len(d), 7)] for d in documents]
    lengths = np.array([length for document in sequences for length in document], np.int64)
    offsets = (np.cumsum(lengths) - lengths) * np.dtype(dtype).itemsize
    boundaries = np.cumsum([0, *map(len, sequences)])
    header = struct.pack("<QBQQ", 1, MEGATRON_CODES[dtype], len(lengths), len(boundaries))
    arrays = lengths.astype(np.int32).tobytes() + offsets.tobytes() + boundaries.tobytes()
    path.with_suffix(".idx").write_bytes(b"MMIDIDX\0\0" + header + arrays)
    return write_headerless(path, documents, dtype)


def freeze_paths(
    *paths,
    dtype=None,
    length=8,
    packing="concatenate",
    eos_token_id=None,
    vocabulary_size=100,
    full_hash=False,
    **options,
):
    """Freeze the files that the patterns `paths` select, with defaults."""
    urls = select_files([str(path) for path in paths], []).training
    return freeze_dataset(
        urls, dtype, length, packing, eos_token_id, vocabulary_size, full_hash, **options
    )


def read_samples(dataset):
    """Return every sample of `dataset` as a list, and check the reader's input counts."""
    reader = SampleReader(dataset)
    indices = range(dataset.sample_count)
    samples = [reader.read_tokens(index).tolist() for index in indices]
    assert reader.get_input_counts(indices) == [len(sample) - 1 for sample in samples]
    return samples


def list_expected_samples(documents, length=8, packing="concatenate"):
    """Return the samples that the job file's documentation defines."""
    if packing == "document":
        return [
            d[i : i + length + 1].tolist() for d in documents for i in range(0, len(d) - 1, length)
        ]
    stream = np.concatenate(documents).tolist()
    return [stream[i : i + length + 1] for i in range(0, len(stream) - length, length)]


def extend_file(path, size_bytes):
    """Extend the `uint16` file `path` to `size_bytes`, with the id 2."""
    with path.open("ab") as file:
        np.full((size_bytes - path.stat().st_size) // 2, 2, np.uint16).tofile(file)
