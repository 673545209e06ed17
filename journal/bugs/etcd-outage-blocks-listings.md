# An outage of etcd made a job on dead hosts block all listings

**Found by.** An independent model tester, restores (`restore3/etcd_outage_blocks_listings`).

**Symptom.** Three hosts with all files of a job were down, and etcd was unavailable for 13 s. The job and all listings then got status 503, instead of `paused`.

**Cause.** [An earlier fix](lagging-controller-trusts-rollback.md) made every gap a suspicion, after which a job needs a node to confirm its step.

**Fix.** If the stored term is the process's own, it has missed no write of that term, so no job becomes unconfirmed. It still waits up to 15 s for the
nodes, because a stale majority may have lost the whole term of another controller.

**Cost.** If such a term was lost, and all hosts of a job are down too, that job shows its older step until one returns.

**Test.** `test_an_outage_of_etcd_makes_no_job_unconfirmed` in `tests/simulation/test_restore_wait.py`, and `test_a_gap_in_a_controllers_own_term_is_an_outage`
in `tests/controller/metadata/test_rollback.py`.
