"""A file is not read as tokens of another format or dtype than it has."""

import pickle

import numpy as np
import pytest

from soapstone.spec.errors import InputError, InputWarning
from tests.support.file_selection import TOKENS, select_names, write_files
from tests.support.token_files import freeze_paths, generate_documents, write_megatron


def test_a_question_mark_in_a_path_does_not_hide_the_index(tmp_path):
    (tmp_path / "dedup?").mkdir()
    write_megatron(tmp_path / "dedup?/a.bin", generate_documents())
    assert freeze_paths(tmp_path / "dedup?/a.bin", dtype="uint16").files[0].index is not None


@pytest.mark.parametrize("token_count", [10, 2000, 20_000])
@pytest.mark.parametrize(
    ("actual_dtype", "dtype", "max_id"),
    [
        ("int64", "uint8", 255),
        ("uint32", "uint8", 50_000),
        ("uint16", "uint8", 255),
        ("uint32", "uint16", 255),
        ("int64", "uint16", 50_000),
        ("int64", "int32", 255),
    ],
)
def test_refuses_a_file_of_a_wider_dtype(tmp_path, actual_dtype, dtype, max_id, token_count):
    tokens = np.random.default_rng(0).integers(1, max_id, token_count)
    tokens.astype(actual_dtype).tofile(tmp_path / "a.bin")
    with pytest.raises(InputError, match="wider dtype"):
        freeze_paths(tmp_path / "a.bin", dtype=dtype, vocabulary_size=256)


def test_accepts_tokens_with_much_padding(tmp_path):
    rows = np.zeros((100, 64), np.uint16)
    rows[:, :3] = 7
    rows.tofile(tmp_path / "a.bin")
    assert freeze_paths(tmp_path / "a.bin", dtype="uint16").files[0].token_count == rows.size


@pytest.mark.parametrize("protocol", range(pickle.HIGHEST_PROTOCOL + 1))
@pytest.mark.parametrize("value", [{"vocab_size": 65, "name": "gpt-2"}, ("gpt-2" * 5, 65)])
def test_a_glob_skips_a_pickle_of_any_protocol(tmp_path, protocol, value):
    write_files(tmp_path, "a.bin", "tokens.pkl")
    write_files(tmp_path, "meta.pkl", content=pickle.dumps(value, protocol))
    with pytest.warns(InputWarning, match=r"skipped: \S*meta\.pkl$"):
        assert select_names(tmp_path, ["*"])[0] == ["a.bin", "tokens.pkl"]


@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize("value", [TOKENS, TOKENS.tolist()], ids=["array", "list"])
def test_refuses_an_old_pickle_under_any_name(tmp_path, protocol, value):
    write_files(tmp_path, "a.bin", content=pickle.dumps(value, protocol))
    with pytest.raises(InputError, match="a Python pickle"):
        freeze_paths(tmp_path / "a.bin", dtype="uint16", vocabulary_size=65536)
