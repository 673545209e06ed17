# The guide's `wait_for_cluster` never ended on a warning

**Found by** reading (K32).

**Symptom.** With one controller, a nearly full disk or an expiring certificate, every procedure hung at `wait_for_cluster`, the renewal of that certificate included.

**Cause.** It waited for every finding to be "ok", because some warnings, such as a node that has not joined yet, mean that the cluster is still starting.

**Fix.** It waits without a limit for errors to end, and about two minutes for warnings. A lasting warning thus costs two minutes in each call.

**Test.** `test_wait_for_cluster_ends_despite_a_lasting_warning` in `tests/operations/test_guide.py`.
