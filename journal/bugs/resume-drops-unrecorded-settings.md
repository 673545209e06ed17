# A resume dropped settings that no `--set` record had

- **Found by:** independent model testers, operator and clients.
- **Symptom:** A resume returned to the job file's value for a `--set` of the third release, for a change by `Client.modify_job`, and for a `--set`
  with a signed URL in an export.
- **Cause:** Only recorded overrides were kept, and redacted ones were discarded.
- **Fix:** Where the job file's hash for a key is unchanged, the origin's resolved value stays. A redacted override must be repeated. For a job
  without hashes, an edit of the file and a lost `--set` look the same, so a differing training setting must be stated with `--set`.
- **Rejected:** Letting the controller record a client's changes would make the stored specification differ from the one written, and so cause
  conflicts in `update_job`.
- **Found in that fix:** It kept a client's `backup_every` without its `backup_url`, so the resume was refused, a regression. The location is now kept
  too, unless it is Slurm's `saves`, or the job file's own under another directory. `update` of a source's paths and `export --tokenizer` were dropped too.
  Comparing such a key by the hash of all sources then dropped a `--set` weight when a source was added. Each source's paths now have their own hash.
- **Limit:** A client's change of `name` is only reported as changed, because the default name follows the job file's.
- **Cost:** A resume from a job of the first three releases, with an edited job file, needs `--set` once.
- **Tests:** `tests/jobs/test_kept_settings.py`.
