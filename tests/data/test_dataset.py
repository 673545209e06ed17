"""Token formats, packing, and the refusal of bad files."""

import random

import msgspec
import numpy as np
import pytest

from soapstone.data import dataset as dataset_module
from soapstone.data import fingerprints, parallel
from soapstone.data import reader as reader_module
from soapstone.data.reader import SampleReader
from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset
from tests.support.token_files import (
    MEGATRON_CODES,
    freeze_paths,
    generate_documents,
    list_expected_samples,
    read_samples,
    write_datatrove,
    write_headerless,
    write_llmc,
    write_megatron,
    write_numpy,
)

DOCUMENTS = generate_documents()
FORMATS = [
    (write_headerless, "a.bin", "uint16"),
    (write_headerless, "a.npy", "uint32"),
    (write_numpy, "a.npy", "uint16"),
    (write_numpy, "a.npy", "int64"),
    (write_llmc, "a.bin", "uint16"),
    (write_llmc, "a.bin", "uint32"),
    (write_datatrove, "a.ds", "uint16"),
    (write_datatrove, "a.ds", "uint32"),
    *((write_megatron, "a.bin", dtype) for dtype in MEGATRON_CODES),
]


@pytest.mark.parametrize("packing", ["concatenate", "document"])
@pytest.mark.parametrize(("write", "name", "dtype"), FORMATS)
def test_every_format_gives_the_documented_samples(tmp_path, write, name, dtype, packing):
    vocabulary_size = min(200_000, np.iinfo(dtype).max + 1)
    documents = generate_documents(vocabulary_size=vocabulary_size)
    write(tmp_path / name, documents, dtype)
    dataset = freeze_paths(
        tmp_path / "*",
        dtype=dtype if write is write_headerless else None,
        packing=packing,
        eos_token_id=None if write in (write_megatron, write_datatrove) else 0,
        vocabulary_size=vocabulary_size,
    )
    expected = list_expected_samples(documents, packing=packing)
    assert read_samples(msgspec.json.decode(msgspec.json.encode(dataset), type=Dataset)) == expected
    assert dataset.max_sample_tokens == 8
    assert dataset.mean_sample_tokens == pytest.approx(np.mean([len(s) - 1 for s in expected]))


@pytest.mark.parametrize(("write", "name", "dtype"), FORMATS)
def test_refuses_a_truncated_file(tmp_path, write, name, dtype):
    path = write(tmp_path / name, DOCUMENTS, dtype)
    content = path.read_bytes()
    for removed_bytes in (1, 3) if write is write_headerless else (1, 8, len(content) - 20):
        path.write_bytes(content[:-removed_bytes])
        with pytest.raises(InputError, match=f"{name}.* truncated"):
            freeze_paths(path, dtype=dtype)


def test_samples_span_empty_and_short_files_in_sorted_order(tmp_path):
    stream = np.concatenate(DOCUMENTS)
    parts = np.split(stream, [0, 1, 1, 4, 9, 16, 17, 300])
    for number, part in reversed(list(enumerate(parts))):
        (write_llmc if number % 2 else write_headerless)(tmp_path / f"{number}.bin", [part])
    (tmp_path / "directory.bin").mkdir()
    dataset = freeze_paths(tmp_path / "*.bin", tmp_path / "7.bin", dtype="uint16")
    assert read_samples(dataset) == list_expected_samples([stream])


def test_globs_follow_symbolic_links_and_literal_brackets(tmp_path):
    directory = tmp_path / "run[1]"
    directory.mkdir()
    path = write_numpy(directory / "a.npy", DOCUMENTS)
    (tmp_path / "link.npy").symlink_to(path)
    (tmp_path / "directory.npy").symlink_to(directory)
    globs = [tmp_path / pattern for pattern in ("*.npy", "run[[]1]/*.npy", "dir*/a.npy")]
    for pattern in (path, f"file://{path}", *globs):
        assert read_samples(freeze_paths(pattern)) == list_expected_samples(DOCUMENTS)


@pytest.mark.parametrize("segment_tokens", [1, 2, 5, 64])
@pytest.mark.parametrize("write", [write_headerless, write_megatron, write_datatrove])
def test_documents_do_not_depend_on_segments(tmp_path, monkeypatch, write, segment_tokens):
    monkeypatch.setattr(dataset_module, "_MIN_SEGMENT_TOKENS", segment_tokens)
    monkeypatch.setattr(reader_module, "MAX_CACHE_BYTES", 200)
    files = [[*DOCUMENTS[:20], np.arange(1, 30)], [np.zeros(1, int)], DOCUMENTS[20:]]
    suffix = "ds" if write is write_datatrove else "bin"
    paths = [write(tmp_path / f"{n}.{suffix}", documents) for n, documents in enumerate(files)]
    dataset = freeze_paths(*paths, dtype="uint16", packing="document", eos_token_id=0)

    assert len(dataset.files[2].segments) > 3
    documents = [document for file in files for document in file]
    assert read_samples(dataset) == list_expected_samples(documents, packing="document")


def test_index_takes_precedence_over_eos_and_bounds_the_longest_sample(tmp_path):
    documents = [np.array([1, 0, 2, 3]), np.array([], int), np.array([4]), np.array([5, 6])]
    path = write_megatron(tmp_path / "a.bin", documents)
    dataset = freeze_paths(path, packing="document", eos_token_id=0)
    assert read_samples(dataset) == [[1, 0, 2, 3], [5, 6]]
    assert (dataset.max_sample_tokens, dataset.mean_sample_tokens) == (3, 2.0)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({}, r"a\.bin has no header or index: set data\.dtype"),
        ({"dtype": "float32"}, "data.dtype = 'float32' is not one of"),
        ({"dtype": "uint16", "vocabulary_size": 65537}, "'uint16' is too small .* 65537"),
        ({"dtype": "uint16", "vocabulary_size": 50}, r"a\.bin: token id .*vocab_size = 50"),
        ({"dtype": "uint16", "length": 10**6}, "no sample with sequence_length = 1000000"),
        ({"dtype": "uint16", "packing": "document"}, "needs data.eos_token_id"),
        ({"dtype": "uint16", "eos_token_id": 100}, "eos_token_id = 100 is outside"),
    ],
)
def test_refuses_bad_settings(tmp_path, options, message):
    with pytest.raises(InputError, match=message):
        freeze_paths(write_headerless(tmp_path / "a.bin", DOCUMENTS), **options)


@pytest.mark.parametrize(
    ("name", "message"),
    [("*.ds", "no file matches"), ("b.bin", "b.bin"), (".", "directory"), ("a.idx", "only index")],
)
def test_refuses_bad_paths(tmp_path, name, message):
    write_megatron(tmp_path / "a.bin", DOCUMENTS)
    with pytest.raises(InputError, match=message):
        freeze_paths(tmp_path / name, dtype="uint16")


def test_refuses_uint32_tokens_declared_as_uint16(tmp_path):
    path = write_headerless(tmp_path / "a.bin", generate_documents(600), "uint32")
    with pytest.raises(InputError, match="wider dtype"):
        freeze_paths(path, dtype="uint16")


@pytest.mark.parametrize(
    "array", [np.ones(99, np.float32), np.ones(99, ">u2"), np.ones((9, 9), "u2", order="F")]
)
def test_refuses_other_numpy_layouts(tmp_path, array):
    np.save(tmp_path / "a.npy", array)
    with pytest.raises(InputError, match="little-endian integers in C order"):
        freeze_paths(tmp_path / "a.npy")


@pytest.mark.parametrize("bad_id", [100, -1])
def test_an_id_outside_the_vocabulary_is_refused_at_the_latest_when_read(
    tmp_path, monkeypatch, bad_id
):
    tokens = np.ones(5000, int)
    tokens[4001] = bad_id
    path = write_numpy(tmp_path / "a.npy", [tokens], "int32")
    message = rf"a\.npy: token id {bad_id} at token offset 4001 .*vocab_size = 100"
    with pytest.raises(InputError, match=message):
        freeze_paths(path)
    monkeypatch.setattr(dataset_module, "FULL_SCAN_BYTES", 1000)
    with pytest.raises(InputError, match=message):
        freeze_paths(path)
    monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 1000)
    reader = SampleReader(freeze_paths(path))
    assert reader.read_tokens(499).tolist() == [1] * 9
    with pytest.raises(InputError, match=message):
        reader.read_tokens(500)
    with pytest.raises(InputError, match="at token offset 1 "):
        freeze_paths(write_numpy(path, [tokens[4000:]], "int32"))


def test_reads_beyond_32_bit_offsets_in_a_sparse_corpus(tmp_path):
    file_tokens = 2**32 + 64
    marker = np.arange(70_000, 70_009, dtype=np.uint32)
    for number in range(3):
        with (tmp_path / f"{number}.bin").open("wb") as file:
            file.truncate(4 * file_tokens)
            file.seek(4 * 2**32)
            file.write((marker + number).tobytes())
    dataset = freeze_paths(tmp_path / "*.bin", dtype="uint32", vocabulary_size=80_000)

    assert dataset.sample_count == 3 * file_tokens // 8 - 1
    tokens = SampleReader(dataset).read_tokens((2 * file_tokens + 2**32) // 8)
    assert tokens.tolist() == (marker + 2).tolist()
    with pytest.raises(InputError, match="have no index"):
        options = {"packing": "document", "eos_token_id": 0, "vocabulary_size": 80_000}
        freeze_paths(tmp_path / "*.bin", dtype="uint32", **options)


def mutate_bytes(content, generator):
    """Truncate, extend, or overwrite a few bytes, often in the header and with extreme values."""
    offset = generator.randrange(min(len(content), generator.choice([40, 130, len(content)])))
    patch = generator.choice([generator.randbytes(1), generator.randbytes(8), b"\xff" * 8, b"\0"])
    overwritten = content[:offset] + patch + content[offset + len(patch) :]
    return generator.choices([content[:offset], content + patch, overwritten], [1, 1, 8])[0]


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::SyntaxWarning")
@pytest.mark.parametrize(
    ("write", "name", "mutated_name"),
    [
        (write_megatron, "a.bin", "a.idx"),
        (write_datatrove, "a.ds", "a.ds.index"),
        (write_numpy, "a.npy", "a.npy"),
        (write_llmc, "a.bin", "a.bin"),
    ],
)
def test_fuzzed_metadata_is_refused_or_gives_real_tokens(tmp_path, write, name, mutated_name):
    documents = DOCUMENTS[:10]
    generator = random.Random(0)
    path = write(tmp_path / name, documents)
    mutated = tmp_path / mutated_name
    content = mutated.read_bytes()
    refusal_count = 0
    for _ in range(600):
        mutated.write_bytes(mutate_bytes(content, generator))
        try:
            dataset = freeze_paths(path, packing="document", eos_token_id=0)
        except InputError as error:
            assert str(tmp_path) in str(error)
            refusal_count += 1
            continue
        stream = path.read_bytes()
        for sample in read_samples(dataset):
            assert 2 <= len(sample) <= 9 and np.array(sample, np.uint16).tobytes() in stream
    assert refusal_count > 300


def test_processes_give_the_same_dataset_and_errors(tmp_path, monkeypatch):
    for number in range(5):
        write_megatron(tmp_path / f"{number}.bin", generate_documents(seed=number))
    expected = freeze_paths(tmp_path / "*.bin", packing="document")
    monkeypatch.setattr(parallel, "_MIN_PARALLEL_BYTES", 0)
    assert freeze_paths(tmp_path / "*.bin", packing="document") == expected
    (tmp_path / "3.bin").write_bytes(b"")
    with pytest.raises(InputError, match=r"3\.bin is truncated"):
        freeze_paths(tmp_path / "*.bin")
