# Jobs on one history: sealing, successors and the migration

## The problem

Job logic used to assume that its record might be older than the stores. Each job compared its record with manifests, prepared
commits and row logs, and merged them. Of 490 recorded bugs, 104 concerned that. With one replicated log below it, a record never
goes back, and one case is left: an operator accepts a copy that may lack writes. This entry records what jobs do then.

## Which jobs are sealed

| Option | Result |
|---|---|
| A transaction that marks every record | It rewrites 50,000 archived jobs, and a crash in between needs its own recovery. |
| A field `timeline` in the record | No rewrite, but an export's ancestors and a store's directory would need it too. |
| The timeline is the end of the job id (chosen) | Sealing is a comparison. Stores, backups and exports already have the id. |

The start of the id stays the hash of owner and idempotency key. A successor's id is then a function of its predecessor's, although
the key is not stored. That makes its creation idempotent across failovers, and lets a repeated submission find it.

## What a successor is

| Option | Result |
|---|---|
| A resumed job, resolved as `--resume-from` does | The controller would have to read the corpus to continue the sample order, and the job would get another fingerprint. |
| The same job under a new id, with its chunks renamed | Stores need a new operation, which absent holders miss. |
| The same specification, with a record that starts at the adopted step of its origin (chosen) | Workers load it like any recovery, from the sealed job's stores. No new message is needed. |

The sealed record first advances to the newest step that a store has confirmed and whose chunks are complete. Without that, most
successors could not start: the lost history has already deleted the step that the accepted copy knows. With no complete step
the job waits. Starting from step 0 was rejected, because a holder that returns a minute later would make that a waste of days.

Adopted steps are not marked suspect merely because the metadata lacked them. Verifying them costs as much as training them again,
and a defective node repeats its report at every join, which makes them suspect. A lost `verify` result
[returns from the stores, or makes all steps suspect](bugs/successor-trains-on-wrong-step.md).

The first version had three mistakes, all about recomputations, which `tests/simulation/test_succession.py` now covers. A successor
started from the first step of its predecessor's rebuild, because the progress pin counted as a complete step. A job that was sealed
during a rebuild adopted nothing. And a sealed job counted as cancelled, so nothing verified its suspect steps.

A sealed job sends `Retain` with all generations protected. Sending none was the first idea, but a repaired copy then has no
confirmed step, and the archive's audit loads the job again in every term.

## Exports of lost steps

The earlier design kept branch points and ranges of retained steps for each loss, and had five open bugs. Now an ancestor has a
digest. One that the metadata lacks is suspect until a successor's history has that digest. The first timeline has the number 0 in
every cluster, so an ancestor also names its cluster; otherwise every foreign export would turn suspect after an override.

## The migration

The first release skipped backups without recording that, and a 211-line audit asked hosts about its ended jobs. The migration
now lists those steps as missing, and pins an ended job's last step for a backup. That backup's ordinary check corrects the list.
The cost is one more backup for a job that was cancelled between two due steps.

Steps that an earlier restore could not list were protected by a range of steps. A range would also keep every step that the job
trains in it later, so the record protects a generation instead, which bounds the space by what was stored at the upgrade.

The migration cannot merge, so it refuses if a node is ahead of the metadata. The check runs before any write, also on nodes,
so that the previous release can still finish its restore.
