# A restore after `rebuild` duplicated a history row

## Found by

An independent model tester, leads (`leads/rebuild_and_restore_duplicate_row`).

## Symptom

`steps.jsonl` of a job of 199 steps had 200 lines.

## Cause

Adopting a store's checkpoint always appended its row. A rebuilt step is a later state of the same step, whose row was packed already.

## Fix

The row is appended only for a later step.

## Cost

None.

## Test

`tests/simulation/test_restore_order.py::test_a_rebuilt_step_gets_no_second_history_row`.
