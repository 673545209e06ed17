# A failed listing dropped a tokenizer's chat templates

## Found by

A model, by reading for other sites of the bug in which a failed listing omitted token files.

## Symptom

If a server refused to list `additional_chat_templates/`, the job stored its tokenizer without them, and without a
message.

## Cause

Every error of that listing was taken for an absent directory.

## Fix

It uses the listing of token files, for which only "not found" means absent.

## Cost

A server that answers 403 for an absent directory can no longer serve a tokenizer.

## Test

`tests/jobs/test_model_sources.py::test_a_failed_listing_of_chat_templates_is_an_error`.
