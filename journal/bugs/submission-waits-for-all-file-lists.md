# The first submission after a restart waited for every list of files

**Found by.** A measurement of takeovers, in which 100 large lists took 9 to 25 s. It was a known issue.

**Symptom.** The check before a corpus is hashed read the lists of all unfinished jobs. For a job of few files it then searched them on the event loop.

**Cause.** The search for known hashes collected all lists first.

**Fix.** It searches one list at a time in a thread, and ends once it has every hash. Lists in memory and those of equal patterns come first. It gives up after
the time that hashing the files would take, so a small corpus never waits for long, and a large one still saves its hour.
The check of the quotas also passed over every user's jobs, and now reads an index by owner.

**Test.** The two tests of submissions in `tests/controller/test_unread_file_lists.py`.
