"""A resume recognizes trained tokens behind another header, and in another dtype."""

import struct

import numpy as np
import pytest

from soapstone.spec.errors import InputError
from tests.jobs.test_repeated_samples import Corpus

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")


def write_tokens(path, tokens, file_format):
    with path.open("wb") as file:
        if file_format == "llm.c":
            file.write(struct.pack("<III", 20240520, 1, len(tokens)).ljust(1024, b"\0"))
        if file_format.startswith("numpy"):
            np.save(file, tokens.astype(np.int64) if file_format == "numpy64" else tokens)
        else:
            file.write(tokens.tobytes())


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("token_count", [2000, 300_000])
@pytest.mark.parametrize(
    ("old_format", "new_format"),
    [("numpy", "numpy"), ("llm.c", "llm.c"), ("raw", "numpy64"), ("numpy64", "raw")],
)
def test_merged_shards_need_a_new_epoch(tmp_path, old_format, new_format, token_count, is_deleted):
    corpus = Corpus(tmp_path)
    tokens = np.random.default_rng(0).integers(0, 32000, 2 * token_count, np.uint16)
    write_tokens(tmp_path / "a.bin", tokens[:token_count], old_format)
    origin = corpus.resolve_job({"": "a"}), 5
    if is_deleted:
        (tmp_path / "a.bin").unlink()
    write_tokens(tmp_path / "e.bin", tokens, new_format)
    with pytest.raises(InputError, match=r"e\.bin starts with the tokens of .*a\.bin"):
        corpus.resolve_job({"": "e"}, origin=origin)
    tokens[100:] //= 2  # A common preamble alone is no repetition.
    write_tokens(tmp_path / "e.bin", tokens, new_format)
    corpus.resolve_job({"": "e"}, origin=origin)


def test_the_first_part_of_a_small_file_needs_a_new_epoch(tmp_path):
    corpus = Corpus(tmp_path)
    origin = corpus.resolve_job({"": "a"}), 5
    corpus.write_file("a", 1000, "e")
    with pytest.raises(InputError, match="--new-epoch"):
        corpus.resolve_job({"": "e"}, origin=origin)
