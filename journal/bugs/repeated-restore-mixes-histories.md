# A repeated restore mixed two histories

**Found by.** An independent model tester, core (`repeated_restore_mixes_histories`).

**Symptom.** A restore lost wrong steps up to 43, and the job trained correctly to 23. After another restore, the old holders joined first. The job had the right rows up to step 23, and the wrong step 43.

**Cause.** Once the record had the longer history, no shorter one could replace it.

**Fix.** During the wait for nodes, the record returns to an earlier step that was committed later, in a higher generation. Its later pins are deferred.
The next fence adopts the longer history again if its row of that step is equal.

**Cost.** The abandoned history's later rows stay in the metadata, unlisted, until they are overwritten. After the wait, clients may have seen the later step,
so the longer history stays. That is a known issue.

**Test.** `test_a_shorter_later_history_applies_although_its_holders_join_last` in `tests/simulation/test_repeated_restores.py`.
