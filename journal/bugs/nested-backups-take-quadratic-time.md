# A path through many backup directories took quadratic time

## Found by

A lead of an independent model tester, confirmed by reading and in one process only.

## Symptom

`list_backups` returned 600 prefixes of a path of 14,400 characters, and `is_under_roots` compared each with each.

## Cause

The number of `JOB_ID/step-N` segments in a path had no limit of its own.

## Fix

A path with more than 8 is refused.

## Cost

None.

## Test

`test_a_path_through_hundreds_of_backups_is_refused` in `tests/controller/test_invalid_requests.py`.
