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

That refused every model on a server that lists no directories, such as a public bucket, and behind a signed URL. An
independent model tester (clients, `unlisted_model_url_refused`) found it. The listing now keeps the URL's query. A
denial counts as "no listings" if the server also denies a directory that cannot exist.

## Cost

Nothing can find the further templates on a server without listings. If it has a default template, submission warns.

## Test

`tests/jobs/test_model_sources.py::test_a_failed_listing_of_chat_templates_is_an_error`, and the two tests after it.
