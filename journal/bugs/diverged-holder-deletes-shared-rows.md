# A diverged holder deleted the rows before the branch point

**Found by.** An independent model tester, history rows.

**Symptom.** Drained holders whose last steps had diverged returned with the only copies of earlier rows, and deleted them.

**Cause.** `Ledger` deleted the log of a superseded checkpoint although the job had missing rows.

**Fix.** A marked log stays until the job awaits no rows, whether or not its checkpoint is superseded.

**Cost.** None.

**Test.** `test_a_diverged_holder_supplies_the_rows_before_the_branch_point` in `tests/simulation/test_repeated_restores.py`.
