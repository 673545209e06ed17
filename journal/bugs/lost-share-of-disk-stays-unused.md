# A job on one machine paused after a loss, beside the lost node's share of the disk

**Found by.** The final review's run of a 1.1B job on four nodes of one machine.

**Symptom.** After one node was lost, the job paused: the three survivors' shares of the disk were 0.7 GiB too small.

**Cause.** `train` divides its disk equally among its nodes, and a plan may use only the shares of its own nodes.

**Fix.** While a node is absent from a disk that its nodes have divided, the others' plans may use half of its share. Its files stay, and take the other half at most,
unless it has many kept steps. The [disk account](../disk-account.md) checks the real free space before the run starts. The 1.1B run was not repeated.

**Test.** `test_the_survivors_on_a_divided_disk_may_use_half_of_a_lost_share` in `tests/controller/test_decisions.py`.
