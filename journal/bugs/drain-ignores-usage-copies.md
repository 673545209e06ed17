# A drain does not wait for copies of the usage figures

**Found by.** Reading, and reproduced by the test.

**Symptom.** The three holders were reported as drained while both other hosts' writes of the registry hung. A restore without the three lost a job's usage.
It does not occur if those writes complete, because `drain` sends the registry with the figures to every node.

**Cause.** The drained hosts' own copies can acknowledge the command, and no blocker of a drain counts the registry's copies.

**Fix.** A drain is blocked until two remaining hosts have a registry that lists it, or all that can store one.
Empty disks get no registry while a restore awaits nodes, and are not waited for then.

**Cost.** `drain --wait` lasts until those writes have completed or failed.

**Test.** `test_a_drain_waits_for_copies_of_the_usage` in `tests/simulation/test_restore_copies.py`.
