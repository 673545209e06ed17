# The upgrade copied none of the first release's deletions to the nodes

- **Found by:** an independent model tester, operator's tools: `upgrade_copies_no_old_deletions`.
- **Symptom:** A job was deleted under the first release. After the upgrade, a restore of an older snapshot showed it as finished
  without a copy. After a loss of the metadata, its idempotency key started a new job.
- **Cause:** Only a new deletion entered `Registry.deleted_jobs`, and the stores' logs got all tombstones only once that was full.
- **Fix:** Once in its term, a controller adds the tombstones that the registry lacks. They get the current time: no command on
  those jobs can have followed.
- **Cost:** One pass over the archive's index for each takeover, while the registry has fewer than 256 deletions.
- **Test:** `test_deletions_of_the_first_release_survive_a_restore` in `tests/simulation/test_restore_copies.py`.
