"""The limits of `full_hash = false` and of chats in tables, which the manual states."""

import os
import shutil

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from soapstone.data import dataset, fingerprints
from soapstone.data.tokenize import tokenize_files
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import DataChangedError
from tests.support.chats import build_messages, write_chat_tokenizer, write_records
from tests.support.commands import write_job_file
from tests.support.hidden_edits import (
    EDITED_SAMPLE,
    TOKEN_COUNT,
    edit_token,
    open_copy,
    wait_for_clock_tick,
)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="submission has not read the edited bytes"
)
def test_a_differing_copy_is_detected_without_full_hash(tmp_path, monkeypatch):
    monkeypatch.setattr(dataset, "FULL_SCAN_BYTES", 0)
    monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 0)
    job_path = write_job_file(tmp_path, data={"full_hash": False})
    np.full(TOKEN_COUNT, 2, np.uint16).tofile(tmp_path / "tokens.bin")
    os.utime(tmp_path / "tokens.bin", (1, 1))
    copy_path = shutil.copy2(tmp_path / "tokens.bin", tmp_path / "copy.bin")
    edit_token(copy_path)
    wait_for_clock_tick()
    with pytest.raises(DataChangedError):
        open_copy(resolve_job(job_path), copy_path).read_tokens(EDITED_SAMPLE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a struct stores absent keys as null")
def test_a_parquet_struct_keeps_a_null_argument_of_a_tool_call(tmp_path):
    template = (
        "{% for m in messages %}<|turn|>{{ m.role }}:{{ m.content }}"
        "{{ m.tool_calls | tojson if m.tool_calls }}<|end|>{% endfor %}"
        "{% if add_generation_prompt %}<|turn|>assistant:{% endif %}"
    )
    tokenizer = str(write_chat_tokenizer(tmp_path / "tokenizer", template))
    call = {"function": {"name": "add", "arguments": {"a": 1, "b": None}}}
    reply = {"role": "assistant", "content": "", "tool_calls": [call]}
    records = [{"messages": [*build_messages("a"), reply]}]
    write_records(tmp_path / "a.jsonl", records)
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records), tmp_path / "a.parquet")
    for name in ("a.jsonl", "a.parquet"):
        tokenize_files([str(tmp_path / name)], tokenizer, f"{tmp_path / name}.bin", is_chat=True)
    assert (tmp_path / "a.parquet.bin").read_bytes() == (tmp_path / "a.jsonl.bin").read_bytes()
