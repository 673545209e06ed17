# A backup with another digest confirmed a local one

**Found by.** An independent model tester, operator's tools, as a lead. Reproduced with separate processes.

**Symptom.** A host without the mount wrote a step for which the shared file system held another state. The backup counted, without an error.
Such a state also took its step off the list of missing backups.

**Cause.** Nodes only tested that `state.json` exists.

**Fix.** The second host compares the digest. The backup stays pending, and `backup_error` names both digests. For the missing steps, the node
reports the digests that it finds, and the controller compares them with the history.

**Cost and limits.** Each write or check reads `state.json` of the backups that it finds, and the controller reads the history pages of the missing ones
among them. A missing step's backup counts without a comparison if its `state.json` is unreadable, as in a write-only bucket, or its history row is lost.
Refusing those was not attempted: correct backups would stay missing permanently. `tests/known_issues/test_storage.py` shows both cases.

**Tests.** `test_a_check_finds_no_backup_with_another_digest` in `tests/node/test_agent_backups.py`, and those with `digest` in their names in
`tests/simulation/test_backup_visibility.py`.
