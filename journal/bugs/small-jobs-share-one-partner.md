# Small jobs all sent their second copies to one node

**Found by.** An independent model tester, resources: `small_jobs_share_one_partner`.

**Symptom.** One node held the second copies of five of six one-node jobs, whose steps took 3.4 to 4.0 s instead of 1.07 s.

**Cause.** The choice of a partner counted only the job's own shares, so every job broke the tie by the nodes' names.

**Fix.** The [disk account](../disk-account.md) knows what every run writes to each node, and the tie goes to the node with the least. A previous partner's load counts half,
because a new partner costs a full snapshot.

**Test.** `test_small_jobs_spread_their_second_copies` in `tests/simulation/test_disk_account.py`.
