# `submit --resume-from JOB_ID` refused the documented longer context

## Found by

An independent model tester, models (`models/submit_refuses_rope_change`).

## Symptom

The recipe's overrides of `rope_theta` and `max_position_embeddings` were refused on a cluster, but worked from a
backup.

## Cause

The controller compared whole configs, while the client exempted the RoPE keys. The recipe had been tested only with
`train`, which resumes from a copy.

## Fix

The controller uses the client's comparison, and names the keys. That had to wait for [null
keys](resume-misses-null-key.md), which only the exact comparison had caught on this path.

## Cost

None.

## Test

`tests/simulation/test_origin_model.py`.
