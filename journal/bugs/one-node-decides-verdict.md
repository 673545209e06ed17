# One defective node could condemn a correct job, or confirm its own wrong steps

**Found by.** An independent model tester, operator's tools: `verify_condemns_correct_job` and `verify_lets_defective_node_confirm_itself`.

**Symptom.** A new node with a wrong rounding mode computed both recomputations, and `verify` failed a correct job for good. In the opposite case, a
healthy node found a wrong step, the defective one repeated it, and `verify` passed.

**Cause.** The rule counted digests and not who had computed them: two equal mismatches were a verdict, and any match was a proof. Avoiding the
original nodes could also use up all the nodes that a job can do without.

**Fix.** `DigestVotes` keeps, for each digest, the nodes that have taken part in all of its computations, the committed one included. The next
recomputation avoids those first. A digest wins once that set is empty, or if it repeats without a rival and the set cannot shrink. If two digests
each repeat on their own nodes, `verify` fails with both, and the step becomes suspect. A match on fewer nodes than had committed the step is
accepted, since the work is divided in another way. A `rebuild` and an automatic verification accept any match, because they do not doubt the usable
nodes.

**Cost.** A job that needs more than half of the nodes takes more than two recomputations for a verdict, and at most 16 for each digest.

**What remains.** If the job needs every node of the cluster, two equal recomputations are still a verdict. The first fix also allowed that while a spare
node was only rebooting (`one_node_condemns_job_without_spare`, from a tester of the fix); the step now becomes suspect instead.
That in turn made `verify DIR` wait for the machines of ended Slurm allocations (`slurm_verify_never_gives_verdict`), so a cluster with all its expected nodes waits for none. The votes are in the controller's memory, so a
failover starts them again.

**Test.** `tests/simulation/test_verdicts.py`.
