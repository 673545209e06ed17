# A backup with another digest confirmed a local one

**Found by.** An independent model tester, operator's tools, as a lead. Reproduced with separate processes.

**Symptom.** A host without the mount wrote a step for which the shared file system held another state. The backup counted, without an error.

**Cause.** The second host only tested that `state.json` exists.

**Fix.** It compares the digest. The backup stays pending, and `backup_error` names both digests.

**Cost.** Each write or check of a path reads `state.json` once more.

**Test.** `test_a_check_finds_no_backup_with_another_digest` in `tests/node/test_agent_backups.py`.
