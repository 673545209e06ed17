# Descendants of steps that a restore had lost escaped a later quarantine

**Found by.** An independent model tester, core (`listed_quarantine_skips_returned_steps --child`).

**Symptom.** A restore lost a job's later steps with their holders, and another job resumed from an export of those. The node that had miscomputed them was then
quarantined. Only the steps in the record were verified, and the descendant exported wrong weights.

**Cause.** Nothing recorded that the job might have had further steps.

**Fix.** Accepting a job's recorded step stores the later ones as `lost_steps`, in a verdict under its sort key. A quarantine since the recorded commit makes them suspect,
unless the node has passed a clean check after the acceptance.

**Cost.** Their descendants then [stay suspect](lost-steps-stay-suspect.md), also if the holders return. Version 3 of the metadata has one more field.

**Open.** A job that a restore has lost altogether is like one of another cluster: no later quarantine reaches its exports.

**Test.** `test_a_later_quarantine_reaches_the_descendants_of_lost_steps` in `tests/simulation/test_lost_history.py`; `tests/known_issues/test_verdicts.py`.
