# After the upgrade, a job near its memory limit paused at the first lost node

**Found by.** An independent model tester of the [new memory terms](../memory-terms.md): `upgraded_job_no_longer_fits`. It was a regression.

**Symptom.** A job of release 4 with backups ran on its stored plan. Its next plan needed 388 MiB of 360, and `update` was refused.

**Cause.** The new terms applied to jobs that had been accepted without them.

**Fix.** For a job of an earlier release, the store's large buffers, the checking replayer, the backup writer and the client for URLs are optional. Its slots and owners leave
that memory free if they can, and the job fits without it.

**Cost.** Such a job near its limit can still exceed it, as under its own release. A resumed job gets all terms.

**Test.** `test_an_earlier_releases_job_fits_without_the_memory_that_it_was_not_accepted_with` in `tests/planner/test_job_memory.py`.
