"""Small tokenizer directories, in the forms that users have."""

import json
from pathlib import Path

import numpy as np
from tokenizers import (
    AddedToken,
    Tokenizer,
    models,
    normalizers,
    pre_tokenizers,
    processors,
    trainers,
)

from soapstone.data.tokenize import tokenize_files

TEXT = "red kite 12345, cafe\u0301 <turn> a</s> it's <|endoftext|>\n\n  red"
SPECIAL_TOKENS = ["<unk>", "<s>", "</s>"]


def write_tokenizer(directory, style="words", files=None, **settings) -> Path:
    """Write a tokenizer that starts each text with `<s>`. `files` are further JSON files."""
    if style == "words":
        vocabulary = {token: index for index, token in enumerate([*SPECIAL_TOKENS, "red", "kite"])}
        tokenizer = Tokenizer(models.WordLevel(vocabulary, "<unk>"))
        tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    else:
        tokenizer = Tokenizer(models.BPE(unk_token="<unk>"))
        if style == "byte-level":
            tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel()
        else:
            steps = [normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")]
            tokenizer.normalizer = normalizers.Sequence(steps)
        tokens = [AddedToken(token, normalized=True) for token in SPECIAL_TOKENS]
        trainer = trainers.BpeTrainer(vocab_size=60, special_tokens=tokens, show_progress=False)
        tokenizer.train_from_iterator([TEXT], trainer)
    tokenizer.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 1)])
    directory = Path(directory)
    directory.mkdir(parents=True, exist_ok=True)
    tokenizer.save(str(directory / "tokenizer.json"))
    settings = {"bos_token": "<s>", "eos_token": "</s>"} | settings
    for name, values in ({"tokenizer_config.json": settings} | (files or {})).items():
        (directory / name).write_text(json.dumps(values))
    return directory


def tokenize_text(directory, tokenizer, text=TEXT, **options):
    (directory / "a.txt").write_text(text, "utf-8")
    result = tokenize_files([f"{directory}/a.txt"], str(tokenizer), directory / "a.bin", **options)
    return np.fromfile(result.path, result.dtype).tolist()
