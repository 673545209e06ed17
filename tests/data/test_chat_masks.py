"""Generated chats get the ids and masks of Transformers from every format, or are refused by name.

The templates were written for these tests, with the structures that published ones have.
"""

import json
import re
from itertools import groupby

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from transformers import AutoTokenizer

from soapstone.data.tokenize import tokenize_files
from soapstone.data.tokenizer import prepare_export
from soapstone.data.tokenizer_files import read_tokenizer_files
from soapstone.models.inference_settings import find_end_of_turn_id
from soapstone.spec.errors import InputError, InputWarning
from tests.support.chats import build_messages, write_chat_tokenizer, write_records
from tests.support.generated_chats import generate_record

pytestmark = pytest.mark.filterwarnings("ignore:.*that the chat template omits")

_MACROS = (
    "{% macro text(m) %}{{ m.content if m.content is string else "
    "(m.content or []) | map(attribute='text') | join }}{% endmacro %}"
    "{% macro calls(m) %}{% for c in m.tool_calls or [] %}"
    "<call>{{ c.function | tojson }}</call>{% endfor %}{% endmacro %}"
    "{{ tools | tojson if tools }}"
)
_PROMPT = "{% if add_generation_prompt %}<|turn|>assistant:{% endif %}"


def build_template(reply, other="<|turn|>{{ m.role }}:{{ text(m) }}<|end|>", prompt=_PROMPT):
    """Return a template in which the guillemets of `reply` enclose the expected targets."""
    return (
        f"{_MACROS}{{% set state = namespace(has_call=false) %}}{{% for m in messages %}}"
        f"{{% if m.role == 'assistant' %}}{reply}{{% else %}}{other}{{% endif %}}{{% endfor %}}"
        f"{prompt}"
    )


TEMPLATES = {
    "plain": build_template("<|turn|>assistant:«{{ text(m) | trim }}{{ calls(m) }}<|end|>» "),
    "last_reasoning": build_template(
        "<|turn|>assistant:«{% if loop.last %}<think>{{ m.reasoning_content }}</think>{% endif %}"
        "{{ text(m).split('</think>')[-1].lstrip() }}{{ calls(m) }}<|end|>»"
    ),
    "last_eos": build_template(
        "<|turn|>assistant:«{{ m.thinking }}{{ text(m) }}{{ calls(m) }}"
        "{{ eos_token if loop.last else '<|end|>' }}»"
    ),
    "call_terminator": build_template(
        "<|turn|>assistant:«{{ text(m) }}{{ calls(m) }}"
        "{{ '<|pause|>' if m.tool_calls else '<|end|>' }}»"
    ),
    "first_call": build_template(
        "<|turn|>assistant:«{{ text(m) }}{{ '<calls>' if m.tool_calls and not state.has_call }}"
        "{{ calls(m) }}<|end|>»{% set state.has_call = state.has_call or m.tool_calls %}"
    ),
    "closing_token": build_template(
        "<|turn|>assistant:«{{ text(m) }}{{ calls(m) }}"
        "{{ '</answer>' if not m.tool_calls }}<|end|>»"
    ),
    "no_header": build_template(
        "« {{ text(m) }}{{ calls(m) }}{{ eos_token }}»",
        "{{ raise_exception('no call') if m.role == 'tool' and loop.previtem.role != 'tool' and "
        "not loop.previtem.tool_calls }}[{{ m.role }}]{{ text(m) }}[/]",
        prompt="",
    ),
}
MARKED = TEMPLATES["plain"]


@pytest.fixture(autouse=True)
def enter_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def mark_blocks(template, has_blocks):
    tags = ("{% generation %}", "{% endgeneration %}") if has_blocks else ("", "")
    return template.replace("«", tags[0]).replace("»", tags[1])


def write_tokenizer(template):
    """`<|pause|>` is an added token that is not special, and `</answer>` is special."""
    tokenizer = AutoTokenizer.from_pretrained(write_chat_tokenizer("base", template))
    tokenizer.add_tokens(["<|pause|>"])
    tokenizer.add_tokens(["<answer>", "</answer>"], special_tokens=True)
    pipeline = tokenizer.backend_tokenizer
    pipeline.post_processor.trim_offsets = False
    tokenizer.save_pretrained("tokenizer")
    return AutoTokenizer.from_pretrained("tokenizer")


def tokenize(path="a.jsonl"):
    result = tokenize_files([path], "tokenizer", "a.bin", is_chat=True)
    return np.fromfile("a.bin", result.dtype).tolist(), np.fromfile("a.bin.loss", "u1").tolist()


def apply_template(tokenizer, template, records):
    """Return the ids and the assistant mask that Transformers gives for `records`."""
    options = {"chat_template": mark_blocks(template, True), "return_assistant_tokens_mask": True}
    results = [
        tokenizer.apply_chat_template(record["messages"], record.get("tools"), **options)
        for record in records
    ]
    return tuple([n for r in results for n in r[key]] for key in ("input_ids", "assistant_masks"))


def list_targets(template, record):
    tokenizer = write_tokenizer(template)
    write_records("a.jsonl", [record])
    runs = groupby(zip(*tokenize(), strict=True), key=lambda pair: pair[1])
    return [tokenizer.decode([n for n, _ in run]) for is_target, run in runs if is_target]


@pytest.mark.parametrize("has_blocks", [False, True])
@pytest.mark.parametrize("name", TEMPLATES)
def test_generated_chats_have_the_ids_and_masks_of_transformers(name, has_blocks):
    tokenizer = write_tokenizer(mark_blocks(TEMPLATES[name], has_blocks))
    records = [generate_record(seed, has_parts=seed % 4 == 0) for seed in range(120)]
    write_records("a.jsonl", records)
    assert tokenize() == apply_template(tokenizer, TEMPLATES[name], records)


@pytest.mark.parametrize("has_parts", [False, True])
def test_a_template_may_require_a_system_message_and_content_parts(has_parts):
    template = "{{ raise_exception('no system') if messages[0].role != 'system' }}"
    template += mark_blocks(TEMPLATES["plain"], False)
    messages = [{"role": "system", "content": "s"}, *build_messages("a", "b")]
    if has_parts:
        template = template.replace("text(m) }}", "m.content[0].text }}")
        template = template.replace("text(m) | trim", "m.content[0].text")
        messages = [m | {"content": [{"type": "text", "text": m["content"]}]} for m in messages]
    assert list_targets(template, {"messages": messages}) == ["b<|end|>"]


@pytest.mark.parametrize("ending", ["{{ eot_token }}", "</answer><|pause|>", "done<|pause|>"])
@pytest.mark.parametrize("is_table", [False, True])
def test_an_export_stops_at_the_token_that_ends_the_targets(ending, is_table):
    other = "<|turn|>{{ m.role }}:{{ text(m) }}<|pause|>"
    template = build_template("<|turn|>assistant:{{ text(m) }}" + ending, other)
    tokenizer = write_tokenizer(template)
    files = read_tokenizer_files("tokenizer")
    settings = json.loads(files["tokenizer_config.json"]) | {"eot_token": "<|pause|>"}
    if is_table:
        settings["chat_template"] = {"default": files.pop("chat_template.jinja").decode()}
    files["tokenizer_config.json"] = json.dumps(settings).encode()
    exported = prepare_export(files, {"model_type": "llama"})
    assert find_end_of_turn_id(exported) == tokenizer.convert_tokens_to_ids("<|pause|>")


def build_json_table(records):
    """Return `records` with each message and tool as a value of Arrow's JSON type."""
    columns = {
        key: [[json.dumps(item) for item in record.get(key, ())] for record in records]
        for key in ("messages", "tools")
    }
    schema = pyarrow.schema(dict.fromkeys(columns, pyarrow.list_(pyarrow.json_())))
    return pyarrow.table(columns).cast(schema)


@pytest.mark.parametrize("build_table", [pyarrow.Table.from_pylist, build_json_table])
@pytest.mark.parametrize("path", ["a.parquet", "a.arrow"])
def test_tables_give_the_tokens_of_json_lines(path, build_table):
    tokenizer = write_tokenizer(mark_blocks(TEMPLATES["last_reasoning"], False))
    records = [{"tools": None} | generate_record(seed) for seed in range(120)]
    table = build_table([record | {"tools": record["tools"] or []} for record in records])
    if path == "a.parquet":
        pyarrow.parquet.write_table(table, path)
    else:
        with pyarrow.ipc.new_stream(path, table.schema) as writer:
            writer.write_table(table)
    assert tokenize(path) == apply_template(tokenizer, TEMPLATES["last_reasoning"], records)


def build_call_chat(arguments, **keys):
    call = {"type": "function", "function": {"name": "add", "arguments": arguments}}
    return [*build_messages("a"), {"role": "assistant", "tool_calls": [call], **keys}]


_TURN = "{%% for m in messages %%}<|turn|>{{ m.role }}:%s{%% endfor %%}" + _PROMPT.replace(
    "%", "%%"
)
_PARTS = build_messages("a", [{"type": "text", "text": "b"}])


@pytest.mark.parametrize(
    ("turn", "messages", "problem"),
    [
        ("{{ m.content if m.content is string }}<|end|>", _PARTS, "content it omits; make it a"),
        ("{{ m.content }}<|end|>", _PARTS, "prints as a list"),
        ("{{ m.content if m.content is string }}<|end|>", build_messages("a", 4), "outside"),
        ("{{ m.content }}<|end|>", build_call_chat({}), "whose tool call it omits"),
        (
            "{{ m.content }}{{ m.tool_calls | tojson if m.tool_calls }}<|end|>",
            build_call_chat('{"a": 1}'),
            "JSON arguments changed",
        ),
        (
            "{{ m['content'] | tojson }}{{ m.content }}{{ m.tool_calls }}<|end|>",
            build_call_chat({}),
            "refused by the chat template",
        ),
        ("{{ m.content }}\n", build_messages("a", "b"), "no end-of-turn token"),
        (
            "{{ m.content }}{{ messages[0].content if not loop.first }}<|end|>",
            build_messages("a", "b"),
            "no end-of-turn token",
        ),
        (
            "{{ messages[0].content }}{{ m.content if not loop.first }}<|end|>",
            build_messages("a", "b"),
            "includes text of message 1",
        ),
        (
            "{% if loop.last %}{% generation %}{{ m.content }}{% endgeneration %}"
            "{% else %}{{ m.content }}{% endif %}<|end|>",
            build_messages("a", "b"),
            "end-of-turn token outside",
        ),
        (
            "{% generation %}{{ m.content }}<|end|>{% endgeneration %}",
            build_messages("a", "b"),
            "includes text of message 1",
        ),
        (
            "{{ m.content }}<|end|>",
            [*build_messages("a"), {"role": "assistant", "content": "b", "weight": 0.5}],
            "weight 0.5",
        ),
        (
            "{{ m.content }}<|end|>",
            [*build_messages("a", "b"), {"role": "Assistant", "content": "c"}],
            "without a 'role'",
        ),
    ],
)
def test_a_chat_that_would_be_trained_wrongly_is_refused(turn, messages, problem):
    with pytest.raises(InputError, match=f"a.jsonl, line 1 .*{re.escape(problem)}"):
        list_targets(_TURN % turn, {"messages": messages})


@pytest.mark.parametrize("has_blocks", [False, True])
def test_a_reply_with_weight_0_or_in_the_prompt_is_no_target(has_blocks):
    messages = build_messages("a", "red", "b", "", "c", "kite")
    messages[3]["weight"] = 0
    record = {"prompt": messages[:2], "completion": messages[2:]}
    assert list_targets(mark_blocks(MARKED, has_blocks), record) == ["kite<|end|>"]


def test_a_role_and_a_call_of_the_template_itself_are_accepted():
    turn = "{{ m.content }}{{ m.function_calls }}{{ '!' if m.role == 'environment' }}<|end|>"
    call = {"role": "assistant", "content": None, "function_calls": "add()"}
    messages = [*build_messages("a"), call, {"role": "environment", "content": "4"}]
    assert list_targets(_TURN % turn, {"messages": messages}) == ["add()<|end|>"]


def test_a_null_content_is_kept_if_the_template_needs_it():
    turn = "{{ m.tool_calls[0].function.name if m.content is none else '' + m.content }}<|end|>"
    assert list_targets(_TURN % turn, {"messages": build_call_chat({})}) == ["add<|end|>"]


def test_a_content_that_the_template_tests_is_accepted():
    turn = "{{ 'greeting' if m.content == 'hi' else m.content }}<|end|>"
    assert list_targets(_TURN % turn, {"messages": build_messages("hi", "b")}) == ["b<|end|>"]


def test_a_reply_may_bring_the_eos_that_the_template_lacks():
    record = {"messages": build_messages("a", "b</s>")}
    assert list_targets(_TURN % "{{ m.content }}\n", record) == ["b</s>"]


@pytest.mark.filterwarnings("always")
@pytest.mark.parametrize(
    ("record", "problem"),
    [
        ({"messages": build_messages("a", "b"), "system": "Be brief."}, "key 'system'"),
        ({"messages": build_messages("a", "<think>c</think>b")}, "reasoning in its last reply"),
        ({"messages": [{"role": "system", "content": "c"}, *build_messages("a", "b")]}, "system"),
    ],
)
def test_omitted_text_that_is_no_reply_gets_a_warning(record, problem):
    turn = "{{ m.content.split('</think>')[-1] if m.role != 'system' }}<|end|>"
    with pytest.warns(InputWarning, match=f"a.jsonl, line 1 has .*{problem}"):
        assert list_targets(_TURN % turn, record) == ["b<|end|>"]
