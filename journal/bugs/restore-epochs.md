# A second restore went unnoticed, and a late controller reported a finished one again

## Found by

Independent model testers, operator (`operator/second_restore_is_not_detected`) and metadata (`metadata/failover_mistaken_for_rollback`).

## Symptom

After an older snapshot, a newer one was served at once: step 434 became 317. And a controller that started after a completed restore left the
key `restored` behind, so the next failover waited for two retired nodes.

## Cause

Controllers compared revisions, but a restore starts them again from the snapshot's. The key was also written and deleted without a term.

## Fix

The controller that notices a rollback raises the key `epoch` in the transaction that sets `restored`, and then takes over, so that a term reads
it. The file `revision` has the epoch too. A lower epoch in the metadata is a rollback; a higher one means that another controller has recorded it.
The file keeps its old revision until that transaction has applied: before, a crash between the two forgot the rollback. All other writes of
`restored` are conditional on the term.

## Cost

One key, and two more reads in each election.

## Test

`tests/controller/metadata/test_rollback.py`.
