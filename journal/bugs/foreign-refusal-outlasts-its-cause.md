# A node stayed foreign to its own cluster after another one had refused it

**Found by.** An independent model tester, operator: `foreign_refusal_outlasts_its_cause`.

**Symptom.** A controller ran for a few seconds on the metadata of another cluster with the same secret. Back on its own, it showed the job as
lost, and `doctor` advised to empty every node's directory.

**Cause.** The agent kept a refusal until its process ended, and hid its jobs and its id from every later controller.

**Fix.** A refusal lasts for the one session that follows it. That session also ends at once if it has reached the directory's own cluster.

**Cost.** A foreign node needs two joins for each connection. If the cluster that refused it loses its metadata, or restores a snapshot from before that node's join, it treats that node as it
treats [a restarted one](same-secret-directory-adopted.md), and may adopt the directory.

**Test.** `test_a_refused_directory_is_offered_again` in `tests/node/test_agent.py`.
