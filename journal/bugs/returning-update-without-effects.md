# An update that returned after a restore started no backup

**Found by** an independent model tester, the operator's tools.

**How it showed.** A job finished while the hosts that knew its `backup_url` were down. After their return it had the URL,
but no backup, and none pending or missing.

**Cause.** The merge replaced the specification, and only `update_job` had the other effects. Steps that returned after a
later update lacked them too.

**Fix.** `controller/job/updates.py` has the effects for the command and the merge: `keep_steps`, backups, `keep_latest`, and
the resume of a failed job by a new skipped step. A merge pins only steps after those of the record that had the update. It
releases kept steps only for a returning update, and only if the latest step is known to be available and no pin is
unchecked. Otherwise the next kept step releases them.

**Cost.** A merge of two specifications decodes both.

**Test.** `tests/simulation/test_returning_updates.py`.
