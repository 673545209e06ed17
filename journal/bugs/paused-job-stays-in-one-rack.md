# A paused job's step stays in one rack

**Found by.** Reading, and reproduced by the test.

**Symptom.** After the loss of a node, the second rack had one disk of 1.2 states. It got only a part of the paused job's step, which was lost with the first rack.

**Cause.** A copy that only adds a rack reserves the space of its job's next step.

**Failed attempt.** Without that reserve the step survives, but 0.2 states stay free where the next step took 0.33.
Whether every such job can resume was not established, so the change was not kept.

**Test.** `test_a_paused_job_gets_a_second_rack_on_a_disk_that_fits_its_state` in `tests/known_issues/test_storage.py`, expected to fail with that disk.

**Later.** Fixed. Its test passes, and is in `tests/simulation/test_holder_pairs.py`.
