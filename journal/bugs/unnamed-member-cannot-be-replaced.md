# An etcd member that missed a restore could not be replaced

- **Found by:** an independent model tester, operator's tools.
- **Symptom:** A snapshot was restored while one controller's host was down. When it returned, the guide's `member remove` failed
  with "member ID is not provided", and its loop around `member add` never ended. etcd kept two members.
- **Cause:** The guide selected the member by name, and a member that has never started in a cluster has none.
- **Fix:** It also matches the peer URL. That covers a replacement that was interrupted after `member add` too.
- **Cost:** None.
- **Test:** `test_a_member_that_missed_the_restore_does_not_rejoin` in `tests/operations/test_snapshot_restore.py` runs the guide's selection.
