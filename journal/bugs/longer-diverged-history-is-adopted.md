# A longer lost history was adopted although it had diverged

**Found by.** A model developer, with [the fix for lost histories](lost-history-replaces-trained-steps.md).

**Symptom.** A restore lost steps 6 to 30, which were wrong from step 14. The job trained again to step 20, correctly. When the old holders returned, it adopted their step 30.
Only `verify` detected that. Two related cases showed in the simulation: the holders of a shorter lost history kept its rows in their logs, and a second restore,
of a snapshot of the lost history, kept that one's rows and pins under the new history's last step.

**Cause.** A store's later step was adopted without comparing any earlier one.

**Fix.** A store answers a fence with its logged row of the record's last step. If the digest differs, the history with the later commit applies. Without the row, the step is not adopted
if its generation is lower than the record's, which [`min_generation`](returning-holder-loses-correct-pin.md) ensures. That store keeps its states, because another may have the row.
The manifest is still merged, without its later steps. A job that has committed since the fence restarts, and compares again. A store deletes the rows of a history that the job has left.
If the store's history applies, the metadata's differing rows are replaced, also packed ones, and any node counts as having computed the steps.

**Rejected.** A hash chain in each checkpoint. The link of step 30 does not show whether that of step 20 precedes it, so the store would need its log all the same.

**Cost.** One more restart of a running job. Lost steps that no store can connect to the job's are trained again. Replaced rows of packed blocks stay unpacked.
Version 3 of the messages and the chunk store has three more fields.

**Test.** `tests/simulation/test_lost_history.py`, and `test_the_logged_row_decides_on_a_longer_lost_history` in `tests/storage/test_recovery.py`.
