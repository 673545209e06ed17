# A second rollback undid a step that the first had adopted

**Found by.** New seeds of the fault simulator: 400083 of the random rollbacks in `test_late_nodes.py`.

**Symptom.** Clients saw step 9, and then step 8 (P2).

**Cause.** All nodes crashed when one host had prepared step 9. After a rollback, the controller adopted and showed that step, although
only that host knew it. The nodes crashed again before the first `Retain`. A second rollback did not wait for a single absent host.

**Fix.** Before it adopts such a step, the controller has a second host prepare it. The wait for the nodes includes that answer.

The first version asked only stores that had the job. An independent model tester, operator's tools, showed the bug again with new, empty hosts,
so one of those is now fenced and asked too.

**Cost and limits.** One round trip with two fsyncs, in this case only. If no other host can store, the step is still adopted with one
record, and the README lists that.

**Failed attempt.** The wait for the nodes lasted until a second host had joined, or all others were drained. No older step was then shown, but
`test_a_commit_that_no_store_has_heard_of_survives` failed: one of two hosts must serve a committed step, and its store
cannot tell that from a step that only it has prepared. The bug also remained after a `drain`.

**Tests.** `tests/simulation/test_prepared_steps.py`, and an expected failure in `tests/known_issues/test_restore.py`.
