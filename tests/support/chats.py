"""A small byte-level tokenizer with chat templates in the styles that published models have."""

import json
from pathlib import Path

from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors, trainers

TURNS = """\
{% for message in messages %}
<|turn|>{{ message.role }}
{{ message.content | trim }}<|end|>
{% endfor %}
{% if add_generation_prompt %}
<|turn|>assistant
{% endif %}"""

# Only the last reply keeps its reasoning, so a chat does not start with its shorter versions.
REASONING = """\
{{ bos_token }}{{ strftime_now('%Y') }}{% if tools %}{{ tools | tojson }}{% endif %}
{% for message in messages %}
    {% if message.role == 'system' and not loop.first %}
        {{ raise_exception('system comes first') }}
    {% endif %}
<|turn|>{{ message.role }}
    {% set parts = (message.content or '').split('</think>') %}
    {% if message.role == 'assistant' and loop.last %}
<think>{{ parts[0].removeprefix('<think>') if parts | length > 1 }}</think>
    {% endif %}
{{ parts[-1] }}{{ message.tool_calls | tojson if 'tool_calls' in message }}<|end|>
{% endfor %}
{% if add_generation_prompt %}
<|turn|>assistant
{% endif %}"""

INSTRUCTIONS = """\
{% for message in messages %}{% if message.role == 'user' %}\
{{ bos_token }}[INST] {{ message.content }} [/INST]\
{% else %} {{ message.content }} {{ eos_token }}{% endif %}{% endfor %}"""


def write_chat_tokenizer(directory, template=TURNS):
    """Write a tokenizer of 280 ids whose EOS, `</s>`, differs from the end of a turn."""
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.post_processor = processors.ByteLevel(trim_offsets=True)
    trainer = trainers.BpeTrainer(
        vocab_size=280,
        special_tokens=["<s>", "</s>", "<|turn|>", "<|end|>"],
        initial_alphabet=pre_tokenizers.ByteLevel.alphabet(),
        show_progress=False,
    )
    tokenizer.train_from_iterator(["user assistant red kite, red kite"], trainer)
    directory = Path(directory)
    directory.mkdir(parents=True, exist_ok=True)
    tokenizer.save(str(directory / "tokenizer.json"))
    settings = {
        "bos_token": "<s>",
        "eos_token": "</s>",
        "tokenizer_class": "PreTrainedTokenizerFast",
    }
    (directory / "tokenizer_config.json").write_text(json.dumps(settings))
    (directory / "chat_template.jinja").write_text(template)
    return directory


def build_messages(*contents):
    """Return messages that alternate between the user and the assistant."""
    roles = ("user", "assistant")
    return [{"role": roles[n % 2], "content": content} for n, content in enumerate(contents)]


def write_records(path, records):
    Path(path).write_text("".join(json.dumps(record) + "\n" for record in records))
