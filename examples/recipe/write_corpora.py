"""Writes three small corpora and a tokenizer, all made from Python's standard library."""

import ast
import gzip
import json
import sysconfig
from pathlib import Path

import pyarrow
import pyarrow.parquet
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers

MODULE_COUNT = 30
VOCABULARY_SIZE = 512
CHAT_TEMPLATE = """\
{% for message in messages %}
<|turn|>{{ message.role }}
{{ message.content }}<|end|>
{% endfor %}
{% if add_generation_prompt %}
<|turn|>assistant
{% endif %}"""


def write_tokenizer(texts: list[str]) -> None:
    """Train byte-level BPE on `texts`, and save it with a chat template."""
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    trainer = trainers.BpeTrainer(
        vocab_size=VOCABULARY_SIZE,
        special_tokens=["<|endoftext|>", "<|turn|>", "<|end|>"],
        initial_alphabet=pre_tokenizers.ByteLevel.alphabet(),
        show_progress=False,
    )
    tokenizer.train_from_iterator(texts, trainer)
    Path("tokenizer").mkdir(exist_ok=True)
    tokenizer.save("tokenizer/tokenizer.json")
    settings = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": "<|endoftext|>"}
    Path("tokenizer/tokenizer_config.json").write_text(json.dumps(settings))
    Path("tokenizer/chat_template.jinja").write_text(CHAT_TEMPLATE)


def format_lines(records: list[dict[str, str]]) -> str:
    """Return `records` as JSON Lines."""
    return "".join(json.dumps(record) + "\n" for record in records)


def write_corpora() -> None:
    """Write documentation as Parquet, code as compressed JSON Lines, and questions as chats."""
    paths = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-z]*.py"))[:MODULE_COUNT]
    sources = [path.read_text("utf-8") for path in paths]
    nodes = [node for source in sources for node in ast.walk(ast.parse(source))]
    functions = [node for node in nodes if isinstance(node, ast.FunctionDef)]
    documented = {node.name: text for node in functions if (text := ast.get_docstring(node))}
    texts = list(documented.values())
    pyarrow.parquet.write_table(pyarrow.table({"text": texts}), "prose.parquet")
    code_lines = format_lines([{"content": source} for source in sources])
    Path("code.jsonl.gz").write_bytes(gzip.compress(code_lines.encode()))
    chats = [
        {"prompt": f"What does {name} do?", "completion": text.partition("\n")[0]}
        for name, text in documented.items()
    ]
    Path("chats.jsonl").write_text(format_lines([c for n, c in enumerate(chats) if n % 10]))
    Path("held-out.jsonl").write_text(format_lines(chats[::10]))
    write_tokenizer(texts + sources)


if __name__ == "__main__":
    write_corpora()
