# Listings lost jobs during a verification

**Found by** independent model testers (metadata, clients): `metadata/listing_during_verify`.

**How it showed.** While an old finished job was verified, `status --all` listed 1,001 of 1,050 jobs and exited 0. `status` exited 2.

**Cause.** The controller paged by the record's state (`queued`), and showed `finished`. The client counted the job as part of the page,
and used it as the cursor.

**Fix.** `JobRecord.visible_state` decides the status, the page and the summary. Fixing the controller, not the client, also repairs
programs that page as the manual says. A second hole was found on the way: a job that was resumed between two pages was on neither.
Later pages now include unfinished jobs if the client asks for `only_ended=false`.

**Cost.** None measured.

**Test.** The last two of `tests/controller/test_confirmed_reads.py`.
