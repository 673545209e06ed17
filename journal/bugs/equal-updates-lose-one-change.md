# Two concurrent updates with the same result applied as one

## Found by

An independent model tester, core (`equal_updates_lose_one_change`).

## Symptom

Two calls of `modify_job` each added 1 to the priority. Both returned, and the priority had risen by 1.

## Cause

An update that equalled the stored specification was taken for a repetition, and its `If-Match` was not checked.

## Fix

A request with an id is always checked, because the request log recognizes its repetitions.

## Cost

None. A request without an id keeps the exemption.

## Test

`test_a_stale_update_conflicts_also_if_it_equals_the_current_specification` in `tests/controller/test_request_order.py`.
