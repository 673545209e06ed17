# Listings kept an archived job's old copy count

**Found by** an independent model tester, operator's tools, in a campaign that replaced two disks in turn.

**Symptom.** After the second repair, `doctor` went on to report "chunks with one copy" until a node joined or left. The guide's `wait_for_cluster` never returned.

**Cause.** The listing caches an archived job's JSON under its stored status and the membership's version. The copy count is computed from what the holders store,
which was not in the key. A second repair gave the same status as the first, so the JSON from between the two was served again.

**Fix.** The copy counts are part of the key. It costs counting them for each listed job whenever the listing has changed.

**A failed attempt.** Adding the entry's holders to the key passed a test written for it, but not the tester's script: a node with a replaced disk keeps its
name, so the repaired entry equals the old one.

**Test.** `test_a_repaired_archived_job_is_listed_with_two_copies` in `tests/controller/test_reported_figures.py`.
