# A failover that also lost a worker discarded the step

**Found by.** A model's review of the design, and shown by an independent model tester: `failover_with_lost_worker_discards_step`.

**Symptom.** A host with the active controller and a worker was lost in mid-step. The standby killed all other workers, although either loss alone keeps their work.

**Cause.** Work outlasted a session only through an adoption, which needs every worker to be training. An agent killed a worker that had lost a peer, was loading,
or was waiting for a new plan. The new controller had also forgotten that the job was recovering, so a new node turned its repair into a full search.

**Fix.** Agents keep every worker that has not failed by itself, and a new controller [keeps them for the next generation](../adoption.md#workers-that-cannot-be-adopted).
Such a restart is a repair.

**Test.** `test_the_other_workers_survive_a_failover_with_the_loss_of_one` in `tests/simulation/test_kept_work.py` has four moments of the failover.
`test_no_work_is_kept_after_a_check_that_failed_during_a_failover` has the exception.
