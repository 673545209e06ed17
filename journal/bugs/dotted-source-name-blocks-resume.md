# A source with a dot in its name could not be set by name

**Found by.** An independent model tester, clients.

**Symptom.** After `update --set data.sources.dolma-1.7.paths=...`, every resume was refused. This was a regression of letting `update` move token files.

**Cause.** `--set` split its key at every dot, and `update` did not.

**Fix.** After an array, all parts of the key but the last form the row's name.

**Test.** `tests/jobs/test_kept_settings.py`.
