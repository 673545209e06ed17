# A repeated `submit --resume-from` was refused after the upgrade

**Found by** an independent model tester, access and upgrades: `access4/repeated_resume_refused_after_upgrade`.

**Symptom.** The same command with the same key was told to use a new key, if an earlier release had submitted it with an added file or a
second change of `sequence_length`.

**Cause.** The client derived the sample order from the source again, and this release corrects that derivation.

**Fix.** If the key names a resumed job of an earlier release, the job file is resolved with that job's order, as after the source's deletion.

**Cost.** Up to two more requests for a resume with a key.

**Test.** The last of `tests/end_to_end/test_submit_origin.py`.
