# A hub id gave the weights of stale shards

## Found by

An independent model tester, outside formats (`outside/hub_stale_shards_preferred`).

## Symptom

For a repository with `model.safetensors` beside the shards of an earlier push, the job trained the shards. Once
Transformers had cached the model, the same job file trained the other weights.

## Cause

The first download fetched the index but not `model.safetensors`, and the code then tested for that file in the partial
snapshot.

## Fix

`model.safetensors` is requested before the index is consulted, and after the config has been checked, so an unsupported
model still costs no large download.

## Cost

None.

## Test

`tests/models/test_hub.py::test_a_single_weight_file_is_preferred_to_stale_shards`. It runs the real hub client against
a loopback server; the earlier tests replaced the client, and so shared the code's assumptions.
