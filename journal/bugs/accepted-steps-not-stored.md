# A job that was submitted after a restore blocked all listings

**Found by** an independent model tester, controller: `submission_after_restore_blocks_listings` and `failover_forgets_accepted_step`.

**Symptom.** With two hosts missing after a restore, `submit` failed but created its job, and listings got status 503 until an operator cancelled
it. A job whose step the operator had accepted got status 503 again after a controller's restart.

**Cause.** A job was unconfirmed until a node had shown its step, and a new job gets no manifest while it is unconfirmed. An acceptance was only in memory.

**Fix.** The key `restored` has the accepted steps. A submission stores its start step there before the job is created, and `cancel` and `rebuild`
return once theirs is stored. Any further sign of a restore drops them, because they may come from its snapshot.

**Rejected.** Exempting the jobs that the current term has created, which a failover would forget.

**Cost.** One more write for each such command, until every job is verified.

**Test.** `tests/controller/test_unconfirmed_jobs.py`: `test_a_job_that_is_submitted_...`, `test_accepted_steps_...` and `test_a_command_waits_...`.
