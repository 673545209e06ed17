"""`tokenize --chat` gives Transformers' ids, and marks the assistant's turns."""

import json
from itertools import groupby
from pathlib import Path

import numpy as np
import pytest
import transformers
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors, trainers

from soapstone.data import tokenizer as tokenizer_module
from soapstone.data import tokenizer_process
from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import InputError

CONTENTS = ["Be brief.", "red ", "<think>a</think>red", "東京?", "<think>b</think>東京 </s> red"]
ROLES = ["system", "user", "assistant", "user", "assistant"]
MESSAGES = [{"role": role, "content": text} for role, text in zip(ROLES, CONTENTS, strict=True)]
FIRST, LAST = CONTENTS[2::2]
LOOP = "{% for m in messages %}\n"
PROMPT = "{% if add_generation_prompt %}<s>assistant\n{% endif %}"
CHATML = LOOP + "<s>{{ m.role }}\n{{ m.content }}</s>\n  {% endfor %}\n" + PROMPT
TEMPLATES = {
    "ChatML": (CHATML, [f"{FIRST}</s>", f"{LAST}</s>"]),
    "drops earlier reasoning": (
        CHATML.replace("m.content", "m.content if loop.last else m.content.split('</think>')[-1]"),
        ["red</s>", f"{LAST}</s>"],
    ),
    "moves the system prompt": (
        "{% for m in messages[1:] %}{% if m.role == 'user' %}[INST]"
        "{{ messages[0].content if loop.revindex < 3 }}{{ m.content | trim }}[/INST]"
        "{% else %} {{ m.content }}{{ eos_token }}{% endif %}{% endfor %}",
        [f" {FIRST}</s>", f" {LAST}</s>"],
    ),
    "ends the chat with another token": (
        CHATML.replace("{% endif %}", "Hmm{% else %}<s>{% endif %}"),
        [f"{FIRST}</s>", f"{LAST}</s>"],
    ),
    "has no special token": (
        "{{ strftime_now('%%') }}{{ {'b': '<é', 'a': 1} | tojson }}" + LOOP + "{{ m.role }}: "
        "{% generation %}{{ m.content }}{% endgeneration %}.\n\n{% continue %}{% endfor %}"
        "{{ 'assistant:' if add_generation_prompt }}",
        [f" {FIRST}.", f" {LAST}."],
    ),
}


@pytest.fixture(autouse=True)
def write_tokenizer(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(tokenizer_module, "load_with_transformers", tokenizer_process._load_files)
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.post_processor = processors.TemplateProcessing("<s> $A", None, [("<s>", 0)])
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    trainer = trainers.BpeTrainer(special_tokens=["<s>", "</s>"], initial_alphabet=alphabet)
    tokenizer.train_from_iterator(["red red assistant think"], trainer)
    Path("tokenizer").mkdir()
    tokenizer.save("tokenizer/tokenizer.json")
    Path("tokenizer/tokenizer_config.json").write_text('{"eos_token": "</s>"}')


def tokenize_chat(record, template=CHATML):
    """Return the ids, and the text of each run of unmasked tokens."""
    Path("tokenizer/chat_template.jinja").write_text(template)
    Path("a.jsonl").write_text(json.dumps(record))
    tokenize_files(["a.jsonl"], "./tokenizer", "a.bin", is_chat=True)
    ids = np.fromfile("a.bin", np.uint16).tolist()
    runs = groupby(range(len(ids)), Path("a.bin.loss").read_bytes().__getitem__)
    decode = Tokenizer.from_file("tokenizer/tokenizer.json").decode
    return ids, [decode([ids[index] for index in run], False) for flag, run in runs if flag]


@pytest.mark.parametrize("name", TEMPLATES)
def test_ids_and_turns(name):
    template, expected_turns = TEMPLATES[name]
    ids, turns = tokenize_chat({"messages": MESSAGES}, template)
    peer = transformers.AutoTokenizer.from_pretrained("tokenizer")
    assert ids == peer.apply_chat_template(MESSAGES)["input_ids"]
    assert turns == expected_turns


def test_only_the_completion_is_trained_on():
    assert tokenize_chat({"prompt": "red", "completion": "red"})[1] == ["red</s>"]
    assert tokenize_chat({"prompt": "red", "completion": ""})[1] == ["</s>"]
    assert tokenize_chat({"prompt": MESSAGES[:4], "completion": MESSAGES[4:]})[1] == [f"{LAST}</s>"]


def test_the_assistant_may_start():
    assert tokenize_chat({"messages": MESSAGES[2:]})[1] == TEMPLATES["ChatML"][1]


def test_text_replaces_the_mask_of_an_earlier_output():
    tokenize_chat({"messages": MESSAGES, "text": "red"})
    tokenize_files(["a.jsonl"], "bytes", "a.bin")
    assert not Path("a.bin.loss").exists()


@pytest.mark.parametrize(
    ("record", "template", "message"),
    [
        ({"text": "red"}, CHATML, "line 1 has no key 'messages'"),
        ({"prompt": "red"}, CHATML, "line 1 has no key 'completion'"),
        ({"messages": MESSAGES[:2]}, CHATML, "line 1 has no 'assistant' message"),
        ({"messages": [{"from": "gpt"}]}, CHATML, r"'role' and 'content' in messages\[0\]"),
        ({"prompt": "\ud800", "completion": "a"}, CHATML, "line 1 has half a surrogate pair"),
        ({"messages": MESSAGES}, "{{ raise_exception('No system') }}", "line 1 .* No system"),
        ({"messages": MESSAGES}, "{{ messages.pop() }}", "SecurityError"),
        ({"messages": MESSAGES}, "{% if %}", "line 1 of the tokenizer's chat template"),
        ({"messages": MESSAGES}, "red", "no assistant's token"),
        ({"messages": MESSAGES}, "", "no default chat template"),
    ],
)
def test_invalid_chats_and_templates_are_refused(record, template, message):
    with pytest.raises(InputError, match=message):
        tokenize_chat(record, template)
