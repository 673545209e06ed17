# A resume dropped settings that no `--set` record had

- **Found by:** independent model testers, operator and clients.
- **Symptom:** A resume returned to the job file's value for a `--set` of the third release, for a change by `Client.modify_job`, and for a `--set`
  with a signed URL in an export.
- **Cause:** Only recorded overrides were kept, and redacted ones were discarded.
- **Fix:** Where the job file's hash for a key is unchanged, the origin's resolved value stays. A redacted override must be repeated. For a job
  without hashes, an edit of the file and a lost `--set` look the same, so a differing training setting must be stated with `--set`.
- **Rejected:** Letting the controller record a client's changes would make the stored specification differ from the one written, and so cause
  conflicts in `update_job`.
- **Limit:** A client's change of `checkpoint.backup_url`, `plan.splits` or `name` is still only reported as changed. Slurm chooses a backup location
  by itself, and a relative one moves with the job file, so a differing value does not show a user's intent.
- **Cost:** A resume from a job of the first three releases, with an edited job file, needs `--set` once.
- **Tests:** `tests/jobs/test_kept_settings.py`.
