# Commands were acknowledged with no witness, or with one of two

**Found by** an independent model tester, history (`history/stand_in_commands_vanish`, `history/one_witness_after_new_disk`).

**Symptom.** A reinstalled controller acknowledged commands before any node had connected, and the restore then undid them. In a cluster of two hosts, a node
with a new disk failed before it had joined, and the cluster continued with one witness.

**Cause.** A set of n members needs min(2, n) copies, and nothing bounded n from below.

**Fix.** Unless the launcher knows the nodes' disks, as under `train` and `local`, nothing is written before the first witness. An empty store answers no
read of jobs or accounts until then either. A set keeps two hosts unless an operator has drained an absent member, or has accepted a loss.
A log without a witness also yields to a node of any other log, so a clock that was set back no longer decides.

**Cost.** `user add` and `submit` on a new cluster wait for its first node. So do reads through the API and `status --json`: an empty list would tell a program that
acknowledged jobs are gone, and the controller cannot know better. The plain `status` says at once that the jobs are not known yet, and lists nothing.

**What remains (K8).** If only new nodes connect, the state equals a new cluster's in every byte, and a new cluster must accept commands. When the old nodes
then connect, two histories have acknowledged commands, and they cannot be merged. Before the first job, the old one wins and the new accounts are lost.
After it, the old nodes are refused unchanged. Letting the first account decide was rejected: one `user add` would then lock out all earlier jobs.
`test_a_command_on_new_nodes_survives_the_return_of_an_earlier_cluster` in `tests/known_issues/test_restore.py` shows the first case.

**Test.** `test_an_empty_store_answers_nothing_until_a_node_has_connected` in `tests/controller/test_accepted_loss.py`, `new_disk_fails_before_its_copy` in
`tests/simulation/test_log_liveness.py`, and `test_a_stand_in_gives_way_although_its_clock_was_set_back` in `tests/controller/log/test_replica_copies.py`.
