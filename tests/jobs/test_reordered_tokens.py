"""A resume recognizes trained tokens in another order, division or shape."""

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data import excerpts
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from tests.jobs.test_file_prefixes import write_tokens
from tests.jobs.test_repeated_samples import Corpus

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")


@pytest.fixture
def corpus(tmp_path):
    return Corpus(tmp_path)


def draw_documents(seed):
    generator = np.random.default_rng(seed)
    return [
        generator.integers(2, 32000, generator.integers(100, 900), np.uint16) for _ in range(60)
    ]


def write_shards(directory, names, documents, file_format="raw", separator=(0,)):
    parts = [part for item in documents for part in (item, np.array(separator, np.uint16))]
    for name, tokens in zip(names, np.array_split(np.concatenate(parts), len(names)), strict=True):
        write_tokens(directory / f"{name}.bin", tokens, file_format)


def check_new_epoch_is_required(corpus, names, origin):
    with pytest.raises(InputError, match="--new-epoch"):
        corpus.resolve_job({"": names}, origin=origin)
    corpus.resolve_job({"": names}, origin=origin, starts_new_epoch=True)


def test_a_resume_on_a_shuffled_and_renamed_corpus_is_refused(corpus, tmp_path):
    origin = corpus.resolve_job({"": "a"}), 5
    np.roll(np.fromfile(tmp_path / "a.bin", np.uint16), 800).tofile(tmp_path / "e.bin")
    (tmp_path / "a.bin").unlink()
    check_new_epoch_is_required(corpus, "e", origin)


@pytest.mark.parametrize(("old_format", "new_token_count"), [("raw", 1000), ("numpy", 2000)])
def test_a_resume_on_a_split_or_flattened_file_is_refused(
    corpus, tmp_path, old_format, new_token_count
):
    write_tokens(tmp_path / "a.bin", np.arange(2000, dtype=np.uint16).reshape(2, -1), old_format)
    origin = corpus.resolve_job({"": "a"}), 5
    (tmp_path / "a.bin").unlink()
    corpus.write_file("a", new_token_count, "e")
    check_new_epoch_is_required(corpus, "e", origin)


@pytest.mark.parametrize("max_excerpt_count", [3, 6, 1000])
def test_shuffled_documents_are_recognized_in_other_shards(
    corpus, tmp_path, monkeypatch, max_excerpt_count
):
    monkeypatch.setattr(excerpts, "_MAX_EXCERPT_COUNT", max_excerpt_count)
    documents = draw_documents(0)
    write_shards(tmp_path, "abcd", documents)
    origin = corpus.resolve_job({"": "abcd"}), 5
    for name in "abcd":
        (tmp_path / f"{name}.bin").unlink()
    write_shards(tmp_path, "efg", documents[::-1], "numpy64", separator=(0, 1))
    check_new_epoch_is_required(corpus, "efg", origin)


def test_a_file_that_an_earlier_resume_removed_is_recognized(corpus, tmp_path):
    write_shards(tmp_path, "a", draw_documents(0))
    first = corpus.resolve_job({"": "ab"})
    (tmp_path / "a.bin").unlink()
    second = corpus.resolve_job({"": "b"}, origin=(first, 5))
    write_shards(tmp_path, "e", draw_documents(0)[::-1])
    check_new_epoch_is_required(corpus, "be", (second, 10))


def test_a_job_of_an_earlier_release_is_compared_with_its_files(corpus, tmp_path):
    write_shards(tmp_path, "a", draw_documents(0))
    job = corpus.resolve_job({"": "a"})
    files = tuple(excerpts.set_excerpt_hashes(file, b"") for file in job.data.files)
    stored = replace(job, data=replace(job.data, files=files))
    assert compute_job_fingerprint(stored) == compute_job_fingerprint(job)
    write_shards(tmp_path, "e", draw_documents(0)[::-1])
    check_new_epoch_is_required(corpus, "e", (stored, 5))


@pytest.mark.parametrize("id_count", [2, 4])
def test_shuffled_documents_of_few_ids_are_recognized(corpus, tmp_path, id_count):
    old, other = ([2 + item % id_count for item in draw_documents(seed)] for seed in (0, 1))
    write_shards(tmp_path, "a", old)
    origin = corpus.resolve_job({"": "a"}), 5
    write_shards(tmp_path, "e", old[::-1])
    check_new_epoch_is_required(corpus, "e", origin)
    write_shards(tmp_path, "e", other)
    corpus.resolve_job({"": "e"}, origin=origin)


def test_other_data_may_share_padding_and_some_documents(corpus, tmp_path):
    padding = [np.zeros(40_000, np.uint16)]
    write_shards(tmp_path, "a", draw_documents(0) + padding)
    origin = corpus.resolve_job({"": "a"}), 5
    write_shards(tmp_path, "e", padding + draw_documents(1) + draw_documents(0)[:6])
    corpus.resolve_job({"": "e"}, origin=origin)


def draw_short_documents(seed, token_count):
    return np.random.default_rng(seed).integers(2, 32000, (1001, token_count), np.uint16)


def test_shuffled_short_documents_are_recognized(corpus, tmp_path):
    documents = draw_short_documents(0, 50)
    write_shards(tmp_path, "a", documents)
    origin = corpus.resolve_job({"": "a"}), 5
    (tmp_path / "a.bin").unlink()
    write_shards(tmp_path, "ef", documents[::-1])
    check_new_epoch_is_required(corpus, "ef", origin)


def test_other_short_documents_may_share_a_template(corpus, tmp_path):
    template = range(2, 52)
    write_shards(tmp_path, "abcd", draw_short_documents(0, 5), separator=template)
    origin = corpus.resolve_job({"": "abcd"}), 5
    write_shards(tmp_path, "e", draw_short_documents(1, 5), separator=template)
    corpus.resolve_job({"": "e"}, origin=origin)


def test_an_excerpt_is_found_across_the_blocks_of_a_scan(corpus, tmp_path, monkeypatch):
    monkeypatch.setattr(excerpts, "BLOCK_BYTES", 100)
    monkeypatch.setattr(excerpts, "_HASHED_BLOCK_TOKENS", 7)
    files = corpus.resolve_job({"": "ab"}).data.files
    hashes = np.frombuffer(files[1].file.excerpt_hashes, excerpts.HASH_DTYPE)
    assert excerpts.find_excerpts(hashes, files) == dict.fromkeys(hashes.tolist(), (1, 1))
    assert (len(hashes), hashes[0]) == (32, 3668881747686879488)  # Stored jobs have these values.
    assert hashes[1] == 13318136401436035424


def test_shuffled_documents_are_recognized_if_consecutive_ones_share_a_passage(corpus, tmp_path):
    passages = np.repeat(draw_short_documents(0, 600)[:100], 4, axis=0)
    documents = np.hstack([draw_short_documents(1, 12)[:400], passages])
    write_shards(tmp_path, "a", documents)
    origin = corpus.resolve_job({"": "a"}), 5
    write_shards(tmp_path, "e", np.random.default_rng(0).permutation(documents))
    check_new_epoch_is_required(corpus, "e", origin)


def test_reversed_pieces_of_40_tokens_are_recognized(corpus, tmp_path):
    origin = corpus.resolve_job({"": "a"}), 5
    np.fromfile(tmp_path / "a.bin", np.uint16).reshape(-1, 40)[::-1].tofile(tmp_path / "e.bin")
    (tmp_path / "a.bin").unlink()
    check_new_epoch_is_required(corpus, "e", origin)
