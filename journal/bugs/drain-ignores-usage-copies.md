# A drain does not wait for copies of the usage figures (open)

**Found by.** Reading, and reproduced by the test.

**Symptom.** The three holders were reported as drained while both other hosts' writes of the registry hung. A restore without the three lost a job's usage.
It does not occur if those writes complete, because `drain` sends the registry with the figures to every node.

**Cause.** The drained hosts' own copies can acknowledge the command, and no blocker of a drain counts the registry's copies.

**Not attempted.** Such a blocker must not wait for empty disks, which get no registry while a restore awaits nodes.

**Test.** `test_a_drain_copies_the_usage_to_the_remaining_hosts` in `tests/simulation/test_restore_copies.py`.
`test_a_drain_waits_for_copies_of_the_usage` in `tests/known_issues/test_restore.py` is expected to fail.
