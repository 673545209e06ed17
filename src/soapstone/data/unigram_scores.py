"""Preserve the scores of a Unigram tokenizer through JSON.

The parser of `tokenizers` rounds a number's digits to a float64 before it applies the exponent.
That can change the last bit of a score, which decides between segmentations of equal score.
"""

import json
import math
from typing import Any

import msgspec

_UNIGRAM_TAG = '"type":"Unigram"'
_MAX_EXACT_EXPONENT = 22
"""The largest power of ten that a float64 holds exactly."""


def parse_pipeline(pipeline: str) -> Any:
    """Return the `Tokenizer` whose `to_str()` gave `pipeline`, with exactly its scores."""
    from tokenizers import Tokenizer, models

    tokenizer = Tokenizer.from_str(pipeline)
    if _UNIGRAM_TAG in pipeline:
        model = json.loads(pipeline)["model"]
        vocabulary = [(token, score) for token, score in model["vocab"]]
        tokenizer.model = models.Unigram(vocabulary, model["unk_id"], model["byte_fallback"])
    return tokenizer


def has_rounded_scores(content: bytes, pipeline: str) -> bool:
    """Return whether `tokenizers` parses other scores from `content` than `pipeline` has."""
    from tokenizers import Tokenizer

    if _UNIGRAM_TAG not in pipeline:
        return False
    try:
        model = json.loads(Tokenizer.from_buffer(content).to_str())["model"]
    except Exception:  # There is no such file, or it cannot run without its class.
        return False
    return bool(model["vocab"] != json.loads(pipeline)["model"]["vocab"])


def encode_exact_scores(pipeline: str) -> str:
    """Return `pipeline` with each score in digits that `tokenizers` parses exactly, if any do."""
    if _UNIGRAM_TAG not in pipeline:
        return pipeline
    values = json.loads(pipeline)
    for entry in values["model"]["vocab"]:
        entry[1] = msgspec.Raw(_format_score(entry[1]))
    return msgspec.json.encode(values).decode()


def _format_score(score: float) -> str:
    for exponent in range(_MAX_EXACT_EXPONENT, -1, -1):
        significand = round(score * 10.0**exponent) if abs(score) < 2**64 else 0
        if abs(significand) < 2**64 and significand / 10**exponent == score:
            return f"{significand}e-{exponent}"
    return repr(score)


def is_same_pipeline(first: str, second: str) -> bool:
    """Return whether two serialized pipelines differ at most by the rounding of their scores."""
    if _UNIGRAM_TAG not in first or _UNIGRAM_TAG not in second:
        return first == second
    values = json.loads(first), json.loads(second)
    old, new = (item["model"].pop("vocab") for item in values)
    return (values[0], len(old)) == (values[1], len(new)) and all(
        left[0] == right[0] and math.isclose(left[1], right[1], rel_tol=1e-15)
        for left, right in zip(old, new, strict=True)
    )
