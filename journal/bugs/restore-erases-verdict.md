# A restore erased the verdict on a job that no store could report

**Found by.** An independent model tester, core (`restore_erases_verdict_of_deleted_job`), and a reading of the code at the same time.

**Symptom.** `verify` proved a step wrong, the job was deleted, and an older snapshot was restored. A resume from the job's backup was then accepted, and
exported wrong weights. Suspect steps were lost in the same way, and a later quarantine missed the steps after the snapshot.

**Cause.** The stores had deleted the job's manifest, so its record stayed as in the snapshot. The repeated deletion published that record's
empty verdict over the right one from the nodes' registry, and summarized the steps that it knew.

**Fix.** A deletion carries the job's `wrong_step` and `suspect_steps`, in the registry and in the stores' logs. A repeated deletion takes them from there,
and leaves the job's steps and nodes unknown.

The same tester then showed it for a job whose holders were all drained (`restore_erases_verdict_without_holders`), so the first fix was too narrow.
No record now lifts a known wrong step, and a job whose record lacks one is failed with it.

Another tester found two more ways (`resubmission_erases_verdict`, `restore_erases_suspect_steps_without_holders`): a new job with the lost one's id replaced
its verdict, and an accepted older record dropped the suspect steps after its own. Such parts of a verdict now move to a key of their own, which no record overwrites.
If the holders return, the merge of their manifest keeps its suspect steps, although the record has examined the same quarantine.

**Cost.** See also [lost-steps-stay-suspect.md](lost-steps-stay-suspect.md). After a repeated deletion, a later quarantine of any node without a clean check since then makes the job's descendants suspect. Version 3 of the
metadata and the messages has two more fields.

**Test.** `test_a_new_job_with_the_id_of_a_lost_one_keeps_its_verdict`, `test_only_steps_that_a_restore_has_lost_stay_suspect`,
`test_the_verdict_on_a_deleted_job_survives_a_restore` and `test_a_restore_of_an_early_snapshot_hides_no_suspect_step_of_a_deleted_job` in
`tests/simulation/test_descendants.py`. The second case is `test_a_restore_without_the_holders_of_a_job_keeps_its_verdict`. `test_random_restores_undo_no_verdict` finds it in 2 of its 30 seeds.
