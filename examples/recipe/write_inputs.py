"""Writes three corpora, chats and a tokenizer into the current directory, without a download."""

import ast
import json
import random
import sysconfig
from collections.abc import Iterable
from pathlib import Path

from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers

MODULE_NAMES = ("argparse", "calendar", "difflib", "fractions", "heapq", "statistics", "textwrap")
SPECIAL_TOKENS = ["<|end|>", "<|user|>", "<|assistant|>"]
CHAT_TEMPLATE = (
    "{% for message in messages %}<|{{ message.role }}|>{{ message.content }}<|end|>{% endfor %}"
    "{% if add_generation_prompt %}<|assistant|>{% endif %}"
)


def write_records(name: str, key: str, values: Iterable[object]) -> None:
    """Write one JSON object with `key` for each of `values`."""
    Path(f"{name}.jsonl").write_text("".join(json.dumps({key: value}) + "\n" for value in values))


def write_tokenizer(texts: Iterable[str]) -> None:
    """Train a byte-level BPE on `texts`, and write it with a chat template."""
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    trainer = trainers.BpeTrainer(
        vocab_size=512,
        special_tokens=SPECIAL_TOKENS,
        initial_alphabet=pre_tokenizers.ByteLevel.alphabet(),
        show_progress=False,
    )
    tokenizer.train_from_iterator(texts, trainer)
    Path("tokenizer").mkdir(exist_ok=True)
    tokenizer.save("tokenizer/tokenizer.json")
    settings = {"eos_token": SPECIAL_TOKENS[0], "chat_template": CHAT_TEMPLATE}
    Path("tokenizer/tokenizer_config.json").write_text(json.dumps(settings))


def build_chat(first: int, second: int) -> list[dict[str, str]]:
    """Return a question about a sum, and its answer."""
    return [
        {"role": "user", "content": f"What is {first} + {second}?"},
        {"role": "assistant", "content": f"The sum is {first + second}."},
    ]


def write_inputs() -> None:
    """Write all inputs. Prose and code are from Python's standard library."""
    directory = Path(sysconfig.get_path("stdlib"))
    modules = (ast.parse((directory / f"{name}.py").read_bytes()) for name in MODULE_NAMES)
    nodes = (node for module in modules for node in ast.walk(module))
    functions = [node for node in nodes if isinstance(node, ast.FunctionDef)]
    write_records("prose", "text", filter(None, map(ast.get_docstring, functions)))
    write_records("code", "text", map(ast.unparse, functions))
    write_tokenizer(map(ast.unparse, functions))
    pairs = [divmod(number, 100) for number in random.Random(0).sample(range(10_000), 5000)]
    for suffix, part in {"": pairs[200:], "-held-out": pairs[:200]}.items():
        write_records(f"math{suffix}", "text", (f"{a} + {b} = {a + b}" for a, b in part))
        write_records(f"chats{suffix}", "messages", (build_chat(*pair) for pair in part))


if __name__ == "__main__":
    write_inputs()
