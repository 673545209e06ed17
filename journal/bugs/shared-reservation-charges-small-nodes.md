# A shared reservation charged for nodes that were too small for the other user

**Found by.** An independent model tester, queue.

**How it showed.** A user on two small reserved nodes gained 0.5 node-seconds of excess each second, while the other user's waiting job needed
the large node. It was a regression of [the turns in a shared reservation](shared-reservation-gives-no-turns.md).

**Cause.** Only unreserved nodes could count as uncontested, but reserved ones were now charged too.

**Fix.** The comparison within a reservation leaves out nodes that suit no other user's job, while one of its users holds and requires that job's node.

**Failed attempt.** Leaving them out always starved a job for which another would have moved off the large node.

**Cost and limits.** None measured.

**Tests.** `tests/controller/queue/test_turns.py::test_reserved_nodes_that_are_too_small_for_the_other_user_cause_no_excess`.
