"""`tokenize --chat` gives the ids of `apply_chat_template`, and marks the assistant's tokens."""

from itertools import groupby
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from transformers import AutoTokenizer

from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import InputError, InputWarning
from tests.support import chats
from tests.support.chats import build_messages, write_chat_tokenizer, write_records

TOOLS = [{"type": "function", "function": {"name": "<\u00e9>", "arguments": {"b": 1, "a": 2}}}]


@pytest.fixture(autouse=True)
def enter_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def tokenize_chats(template, records, path="a.jsonl", **options):
    """Return the ids, and the text of each run of targets."""
    tokenizer = AutoTokenizer.from_pretrained(write_chat_tokenizer("tokenizer", template))
    if path.endswith(".parquet"):
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records), path)
    else:
        write_records(path, records)
    result = tokenize_files([path], "tokenizer", "a.bin", is_chat=True, **options)
    ids = np.fromfile("a.bin", result.dtype).tolist()
    mask = np.fromfile("a.bin.loss", bool)
    assert result.target_count == mask.sum()
    runs = groupby(zip(ids, mask, strict=True), key=lambda pair: pair[1])
    return ids, [tokenizer.decode([n for n, _ in run]) for is_target, run in runs if is_target]


def apply_template(messages, **options):
    tokenizer = AutoTokenizer.from_pretrained("tokenizer")
    return tokenizer.apply_chat_template(messages, return_dict=False, **options)


@pytest.mark.parametrize(
    ("template", "expected"),
    [
        (
            chats.TURNS,
            ["<think>a</think>red \u6771<|end|>", "<|end|>", "<think>b</think>kite<|end|>"],
        ),
        (chats.REASONING, ["red \u6771 <|end|>", "<|end|>", "<think>b</think>\nkite<|end|>"]),
        (
            chats.INSTRUCTIONS,
            [" <think>a</think>red \u6771  </s>", "  </s>", " <think>b</think>kite </s>"],
        ),
    ],
    ids=["turns", "reasoning", "instructions"],
)
def test_replies_and_their_ends_are_targets(template, expected):
    """The user repeats a reply, and one reply is empty."""
    replies = ("<think>a</think>red \u6771 ", "", "<think>b</think>kite")
    messages = build_messages("red \u6771", replies[0], "kite", replies[1], "assistant", replies[2])
    ids, targets = tokenize_chats(template, [{"messages": messages}] * 2)
    assert ids == 2 * apply_template(messages)
    assert targets == 2 * expected


@pytest.mark.parametrize("path", ["a.jsonl", "a.parquet"])
def test_a_tool_call_is_a_target_and_its_result_is_not(path):
    call = {"role": "assistant", "content": None, "tool_calls": ["look"]}
    messages = [*build_messages("red"), call, {"role": "tool", "content": "seen"}]
    messages.append({"role": "assistant", "content": "kite"})
    ids, targets = tokenize_chats(chats.REASONING, [{"messages": messages, "tools": TOOLS}], path)
    assert ids == apply_template(messages, tools=TOOLS)
    assert targets == ['["look"]<|end|>', "<think></think>\nkite<|end|>"]


def test_only_the_completion_of_a_prompt_is_a_target():
    messages = build_messages("a", "red", "b", "kite")
    records = [{"prompt": messages[:3], "completion": messages[3:]}]
    records.append({"prompt": "a", "completion": "red"})
    ids, targets = tokenize_chats(chats.TURNS, records)
    assert ids == apply_template(messages) + apply_template(messages[:2])
    assert targets == ["kite<|end|>", "red<|end|>"]


@pytest.mark.parametrize(
    ("record", "message"),
    [
        ({"text": "a"}, r"has neither 'messages' nor .* its keys are \['text'\]"),
        ({"messages": "a"}, "has a string at 'messages'"),
        ({"messages": [{"from": "gpt", "value": "a"}]}, "has an item 1 .* without a 'role'"),
        ({"messages": build_messages("a", None)}, "has an item 2 .* without 'content'"),
        ({"messages": build_messages("a")}, "has no message with the role 'assistant'"),
        (
            {"messages": [*build_messages("a", "b"), {"role": "system", "content": "c"}]},
            "is refused by the chat template: system comes first",
        ),
    ],
)
def test_a_bad_chat_is_named_with_its_cause(record, message):
    records = [{"prompt": "a", "completion": "red"}, record]
    with pytest.raises(InputError, match=f"a.jsonl, line 2 {message}"):
        tokenize_chats(chats.REASONING, records)
    with pytest.warns(InputWarning, match=message):
        assert len(tokenize_chats(chats.REASONING, records, skips_invalid=True)[1]) == 1


@pytest.mark.parametrize(
    ("template", "message"),
    [
        ("{{ messages.__class__.__mro__ }}", "unsafe"),
        ("{% if %}", "invalid in line 1"),
        ("{{ messages[0].content }}", "message 2 that the chat template omits"),
    ],
)
def test_a_bad_template_is_refused(template, message):
    with pytest.raises(InputError, match=message):
        tokenize_chats(template, [{"prompt": "a", "completion": "b"}])


def test_a_tokenizer_without_a_template_is_refused():
    write_records("a.jsonl", [{"prompt": "a", "completion": "b"}])
    with pytest.raises(InputError, match="has no chat template"):
        tokenize_files(["a.jsonl"], "bytes", "a.bin", is_chat=True)


def test_plain_output_replaces_the_mask_of_an_earlier_run():
    tokenize_chats(chats.TURNS, [{"prompt": "a", "completion": "b"}])
    tokenize_files(["a.jsonl"], "tokenizer", "a.bin", text_key="prompt")
    assert not Path("a.bin.loss").exists()
