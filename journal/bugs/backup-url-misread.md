# `backup_url` was read in two ways

**Found by** an independent model tester, clients: `clients/update_misreads_backup_url` and `clients/file_url_outside_roots`.

**How it showed.** `update` wrote backups to a directory named `~` or `S3:`, where `submit` expands the first and refuses the second. `submit` refused
a `file://` URL under a data root, which `update` accepted.

**Cause.** The two commands used different functions, and each lacked a part of the other.

**Fix.** Both call `locate_file`, which now removes `file://`.

**Cost.** None.

**Test.** `test_a_backup_url_is_read_alike_in_a_job_file_and_an_update` in `tests/jobs/test_ignored_changes.py`.
