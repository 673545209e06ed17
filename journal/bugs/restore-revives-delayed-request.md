# A restore of the metadata let a delayed request apply

## Found by

An independent model tester, core (`restore_revives_delayed_request`).

## Symptom

An attempt of `resume` was delayed, and a later `cancel` was acknowledged. After a restore the attempt arrived, and the job trained.

## Cause

A request that changes no setting writes no manifest, so the restore lowered the job's request count to the one that the attempt expected.

## Fix

Clients see each count with a random offset of the term. A restore ends the term, whether or not anything detects it.

Putting the count into the manifests was rejected: every renewal of an export's pin would wait for two disks.

## Cost

A job's first command takes one more round trip too, and so does one that spans a failover.

## Test

`test_a_delayed_attempt_does_not_apply_after_a_restore` in `tests/controller/test_request_order.py`.
