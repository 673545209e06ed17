# A new `backup_url` of an ended job wrote no backup during `verify`

## Found by

An independent model tester, core (`backup_url_ignored_during_verify`).

## Symptom

`update` set the URL of a cancelled job while a `verify` was queued or running. No backup was written or reported as missing, so
`delete` removed the only copies.

## Cause

The backup schedule read the state of the verification's workers, and took the job for one that trains on.

## Fix

It reads the state that users see. The limit on waiting backups, and the abandoning of them on a full disk, had the same mistake.

## Cost

None.

## Test

`test_a_new_backup_url_of_a_cancelled_job_applies_during_verify` in `tests/simulation/test_commands_during_recomputation.py`.
