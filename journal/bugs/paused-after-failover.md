# After a failover, jobs showed as paused for lack of copies

## Found by

The fault campaign on separate machines ([fault testing](../fault-testing.md)), once for 4 s. I reproduced it only in the simulation.

## Symptom

A new controller reported that the chunks of every job had no reachable copy, while all nodes were healthy.

## Cause

A controller that is cut off from etcd keeps its nodes for twice `silence_seconds`. Its successor waited for them only once that time.

## Fix

Until every known node has joined, or three times `silence_seconds` have passed, a job that would become paused keeps its state.

A second attempt went at the pause reason that stays for up to 5 s while a returned store is being asked. Replacing it by "waiting for the stores"
would change the reason of a job without copies at every join. So it is replaced only if the store is a recorded holder of the missing
chunks, or if no chunk is missing.

## Cost

A job whose holders really are lost is shown as paused up to 10 s later after a takeover.

## Test

`tests/simulation/test_handover.py`. The stale reason: `test_a_pause_reason_names_no_node_that_has_returned` in `test_restore_copies.py`.
