# Verdicts beyond 2,000 were forgotten

**Found by.** The README listed it as a known issue.

**Symptom.** A resume from a wrong step's backup was accepted, and a child was not failed. One quarantine can make thousands of deleted jobs suspect, so
the limit was within reach. A job that the second release had deleted and archived had no verdict at all.

**Cause.** Descendants were compared only with the registry, which is one metadata value that every node mirrors, and must be bounded.

**Fix.** The controller keeps all verdicts in memory. The registry has the 2,000 most important, so that they apply from a term's first request. The pass
over the archive finds the others, in the jobs' records and in the tombstones, which now have `wrong_step` and `suspect_steps`. An export already waits for that pass.
A tombstone of version 2 is loaded once, because only its record has the verdict.

**Cost.** Each term loads the archived jobs whose verdict the registry lacks. During that pass, a resume from such a job's backup is accepted and then
failed, instead of refused.

**Test.** In `tests/simulation/test_descendants.py`: `test_a_verdict_that_the_registry_has_no_space_for_applies` and the two `test_a_wrong_step_..._refused...`.
