# Slow disks kept a restored cluster unavailable

**Found by** `leads/slow_audit_shows_old_step`, after [every job had got manifests](restore-loses-acknowledged-data.md).

**How it showed.** With 38 jobs and 2 s to open a manifest, no status was served within 60 s.

**Cause.** A store applies fences in order, and each read its job's manifest. The controller repeated the unanswered ones every 5 s.

**Fix.** The read starts when the fence is queued, for up to 64 at once. A write of the manifest invalidates it. A lasting cache would have
hidden a corrupt file from the next fence.

**Cost.** One short-lived thread for each fence.

**Test.** `test_the_manifests_of_queued_fences_are_read_concurrently` in `tests/storage/test_restore_files.py`.
