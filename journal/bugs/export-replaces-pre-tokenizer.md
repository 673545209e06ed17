# An export replaced the submitted pre-tokenizer

## Found by

An independent model tester, outside formats (`outside/export_replaces_pre_tokenizer`).

## Symptom

An `olmo2` job with a tokenizer like Dolma's exported GPT-2's pre-tokenizer, which gave 3,158 ids for a text that the
token file had as 1,600.

## Cause

Without a `config.json`, Transformers builds the declared class and ignores the file's own pre-tokenizer. The export
preserved that reading, because `tokenize` uses it.

## Fix

Neither reading is always right: token files from `tokenize` have one, and those from the tokenizers library the other.
Submission now compares both on a text decoded from 2,000 of the vocabulary's tokens. If they differ only for lack of a
config, it refuses, and says how to state either choice. Where the class changes the ids beside its own config too,
Transformers' reading is the one that the model's users get, so `tokenize` and submission only warn.

The first probe decoded without a decoder, and so refused a Llama tokenizer whose readings differ only for text that
starts with its word marker.

## Cost

A job with such a directory needs a copy of it. A difference that the probe text does not show goes unnoticed.

## Test

`tests/models/test_export_tokenizer.py::test_a_tokenizer_with_two_readings_is_refused_until_one_is_chosen`.
