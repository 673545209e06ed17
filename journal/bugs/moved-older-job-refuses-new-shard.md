# An earlier release's job was refused after a move and a new shard

**Found by** an independent model tester, clients.

**Symptom.** After `data/*.bin` had gained a match and the project had moved, `train` reported changed mathematics.

**Cause.** A [move](moved-project-blocks-resume.md) was recognized by the hash of the patterns, which such a job lacks.

**Fix.** Without that hash, a move counts if the patterns match the moved files in their stored order. Their content is compared as before.

**Cost.** None.

**Test.** `tests/jobs/test_stored_files.py::test_a_further_match_is_not_used_under_another_path`.
