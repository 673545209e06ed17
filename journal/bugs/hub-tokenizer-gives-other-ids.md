# `tokenize` missed Transformers' corrections for hub ids

## Found by

An independent model tester, outside formats (`outside/hub_tokenizer_gives_other_ids`).

## Symptom

For `deepseek-ai/deepseek-coder-*`, `tokenize` gave other ids than `AutoTokenizer.from_pretrained` of the id. Under
Transformers 5.20.2 all white space was lost.

## Cause

Transformers replaces the declared class of some repositories by name, and the child process loaded the files from `.`.

## Fix

The child writes them to a relative directory with the hub id as its name. That needs no private attribute and follows
the rules of any installed version. An export has no such name, so its files are always checked beside the job's config,
and rewritten if they would give other ids there.

## Cost

One more load of a hub id's tokenizer at its first submission. Token files made from such an id before this fix have the
wrong ids.

## Test

`tests/models/test_hub.py::test_transformers_corrects_the_class_of_a_hub_id`.
