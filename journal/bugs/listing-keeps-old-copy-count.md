# Listings kept an archived job's old copy count

**Found by** an independent model tester, operator's tools, in a campaign that replaced two disks in turn.

**Symptom.** After the second repair, `doctor` went on to report "chunks with one copy" until a node joined or left. The guide's `wait_for_cluster` never returned.

**Cause.** The listing caches an archived job's JSON under its stored status and the membership's version. The copy count is computed from the entry's holders,
which were not in the key. A second repair gave the same status as the first, so the JSON from between the two was served again.

**Fix.** The holders are part of the key. It costs hashing them for each listed job.

**Test.** `test_a_repaired_archived_job_is_listed_with_its_new_holders` in `tests/controller/test_reported_figures.py`.
