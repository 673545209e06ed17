# A job trained on over suspect steps that it could not recompute

**Found by** reading the documents (K3): promises.md said that suspect steps are verified before training continues, and defective-nodes.md that the job
continues if they cannot be. A simulation test asserted the second.

**Symptom.** A job whose earlier state was gone, such as a child of a deleted job, trained to its end on steps that might be wrong. Only then did the user learn
that the result could not be trusted. An automatic verification that met unreadable data also gave up and let the job train.

**Cause.** An automatic verification was optional in the same way as a user's: its failure returned the job to its previous state.

**Fix.** If suspect steps remain and nothing more will check them, the job fails with that reason and keeps its steps. `resume` trains on, as the user's
decision, and the steps stay suspect. Passing faults now pause an automatic verification as they pause training.

**Rejected.** Pausing the job instead: `submit --wait` would wait for ever, although it promises exit status 1.

**Cost.** Such a job stops until its user acts.

**Test.** `test_steps_that_cannot_be_recomputed_stay_suspect` in `tests/simulation/test_suspect_steps.py`, which now requires the stop before it resumes.
