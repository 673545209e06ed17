# A new controller did not wait for hosts that had just joined

**Found by.** A model developer's test that an acknowledged `cancel` survives a restore.

**Symptom.** A cluster's first two hosts joined and stored a submission, and the controller stopped within one heartbeat interval. While the nodes were away,
the next controller acknowledged a `cancel` without a copy, and a restore of the metadata undid it.

**Cause.** A command waits for two hosts only if the controller knows two. Node profiles reached the metadata only in a periodic write.

**Fix.** A command that needs two hosts first stores the profiles of new nodes. During the wait for nodes after a restore, none is stored, as before.

**Cost.** The first command after a new node has joined can wait for that write.

**Test.** `test_a_successor_knows_the_hosts_that_stored_an_acknowledged_command` in `tests/controller/test_cancel_restore.py`.
