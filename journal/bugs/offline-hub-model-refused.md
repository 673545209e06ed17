# A cached hub model was refused without the hub

## Found by

An independent model tester, outside formats (`outside/offline_hub_model_refused`).

## Symptom

Offline, a model that Transformers had cached and could load was refused as an incomplete snapshot.

## Cause

The request named `vocab.json` and `merges.txt`, which Transformers does not download beside a `tokenizer.json`.

## Fix

After a failed download, the request is repeated without the files that a cached one makes unnecessary. Any other
missing file is still refused.

The first attempt took the snapshot from the client's `IncompleteSnapshotError`, as the report suggested. It failed its
test: for a request that names a commit, the client raises another error, without a path.

## Cost

None.

## Test

`tests/models/test_hub.py::test_without_the_hub_the_cache_needs_only_the_files_that_transformers_reads`.
