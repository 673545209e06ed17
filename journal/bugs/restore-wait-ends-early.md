# After a restore the visible step went back, and revoked tokens worked again

## Found by

Independent model testers (metadata, operator, leads, known bugs): `metadata/empty_node_not_awaited`, `operator/restore_ignores_empty_node`,
`metadata/frozen_holder_ends_restore_wait`, `metadata/lost_metadata_served_after_empty_node`,
`operator/empty_node_ends_wait_for_lost_metadata`, `leads/slow_audit_shows_old_step` and the three `known/k14_step_back_*`.

## Symptom

`status` showed the snapshot's step (5 after 101), a job was unknown, or a revoked token was accepted, while two hosts were absent,
empty or frozen.

## Cause

The wait counted joins, not knowledge, and ended once.

- Inventories were requested only after the wait, and a record was served 5 s later without any.
- An empty node counted only if another node's registry had been merged. The controller also sent it the old registry during the wait,
  so that it looked intact to the next controller.
- With lost metadata, any first node ended the wait.
- `drain` of both holders, holders that only the controllers knew, and a controller disk that was restored without a reboot all led to the
  snapshot's step. The manual listed these three as limits.

## Fix

`NodeReports` evaluates at every advance which hosts are absent, empty or silent. A node is silent until it has answered for every job,
archived and unknown ones included, so the stores are surveyed during the wait. Prepared steps are adopted in the advance that ends the
wait, because the only node that knows one may leave at any time. Nothing is written to a node until then.

- Lost metadata waits for a source of node names. Names that a late node adds begin the wait again, and so does a newer registry or manifest.
- Each controller keeps the names and hosts of all nodes in `hosts.json`.
- `drain` ends the wait, but a job whose recorded step no store has shown stays unconfirmed: it gets 503 until a holder joins, or an operator's
  `rebuild` or `cancel` accepts the step. The drained nodes are stored with the key `restored`, so a failover keeps them; `undrain` removes them.
- Every takeover without a living predecessor is suspect (`RESTART`). Waiting for all but one host there would let two retired nodes block every
  restart of a controller, so this cause applies only the rule for unconfirmed jobs.

Three flaws of the first version showed in the simulation, under other seeds and timings:

- A job stopped being unconfirmed when a holder joined, so the old step was served until its inventory arrived, or for good if its disk hung.
- A snapshot that named one host ended the wait without any node. Proof of a rollback now needs one node with its disk, whose registry names the others.
- A store that had lost the job's manifest counted as a report, although the only other copy was on the absent host.

Stored disk ids were considered and left out: a disk that was replaced long before the restore would count as empty.

## What remains

If all machines that knew a step are rolled back, lost or given up, while an older holder is connected, the state equals the older one, and
nothing in the cluster can tell.

## Cost

- Two wiped hosts now need `drain`, as two absent ones did.
- After a restart of all controllers, a job whose holders are all absent gets 503 instead of `paused`, and so do listings, until a holder joins or
  the absent nodes are drained.
- Evidence of a rollback during a term stops the running workers until the nodes have reported.
- A standby reads the nodes' profiles every 5 s.

## Test

`tests/simulation/test_restore_wait.py`, `tests/controller/test_unconfirmed_jobs.py`, and the [seeded restores](restore-simulation.md).
