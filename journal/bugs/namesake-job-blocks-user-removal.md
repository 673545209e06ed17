# A removed namesake's job blocked `user remove`

**Found by.** A lead of an independent model tester, operator. Reproduced in the simulation.

**Symptom.** An operator had resumed a removed user's job. A new account of that name could then not be removed.

**Cause.** The check compared names.

**Fix.** It compares the job's owner, which includes the account's id.

**Cost and limits.** None.

**Test.** `test_only_its_own_jobs_block_the_removal_of_an_account` in `tests/simulation/test_unequal_nodes.py`.
