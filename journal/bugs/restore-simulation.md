# The simulation's restores missed the bugs of restores

## Found by

The independent model testers, whose directed scripts found two dozen failures in code that passed `tests/simulation/test_rollback_schedules.py`.

## Cause

That schedule was too kind. It waited 3 to 10 s after each command, and compared the metadata with itself. Every resumed job had committed before the
next snapshot, so no `origin-` pin was ever in one. Every node came back intact and answered at once, no controller failed, and nothing was deleted or
proved wrong in the comparison. Resumed jobs were exempt from the digest check, only because the test gave them no `start_position`.

## Fix

`tests/support/simulation/restore_schedule.py` keeps its own model of what was acknowledged, by the rule that the API uses: submissions, resumed jobs, pauses,
cancellations, resumes, updates, pins, deletions, tokens, verifications and wrong steps. It restores any earlier snapshot or nothing, possibly
right after an acknowledgement. Nodes join in any order: one may be stale, empty or without manifests, any may answer late, and the controller may fail in
the middle. It compares as soon as a request would be answered, and again when all have joined. At the end it checks kept steps, copies, and every digest of
every history. The older schedule checks resumed jobs' digests too.

## With the fixes taken out

`test_the_schedules_catch_a_mutant` has these and two more, for the acknowledgement and the history rows. Of seeds 0 to 39, these many failed:

| Mutant | Failing seeds |
|---|---|
| Any write gets a version at once, and the later version wins ([commands undone](restore-undoes-commands.md)) | 3 |
| An empty node counts as a report ([the wait](restore-wait-ends-early.md)) | 14 |
| A join counts as a report, without its inventories (the same) | 7 |

## What it found in the fixes

- The adoption of a last step made the job `finished`, and that outranked the update in a late manifest. `finished` follows from the step, and is no setting now.
- A store without the job's manifest counted as a report.
- History rows were given up while the only store with them was late.
- A job could be archived before its verdict was on the stores.

More seeds of `test_late_nodes.py` found two others. A snapshot that named one host ended the wait. And a `Retain` could overtake the manifest with the
pin of its step, because that pin had no version yet; a second restore then lost the kept step.

## Cost

200 schedules take about 50 s on four cores.
