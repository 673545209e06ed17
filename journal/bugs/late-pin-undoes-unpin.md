# A `pin` that got only status 503 undid a later `unpin` after a restore

**Found by.** An independent model tester, core (`late_pin_undoes_unpin`).

**Symptom.** A `pin` reached one node only. The metadata was restored while that node was absent, and an `unpin` was acknowledged. The pin returned with the node.

**Cause.** An `unpin` of an absent name changed nothing in the record, and a merge with a diverged manifest released no pin.

**Fix.** An `unpin` adds a version, and its time and name to `unpinned_names`. A merge omits a manifest's pin if that time is after the manifest's last `pin` and `unpin`.

**Cost.** A repeated `unpin` writes a manifest. The record keeps the last 16 names, so a pin can return after 16 further `unpin` commands.
The comparison uses the controllers' clocks. Version 3 of the metadata has one more field.

**Test.** `test_an_unpin_of_an_absent_name_outranks_an_earlier_pin` in `tests/simulation/test_unacknowledged_commands.py`, and `tests/controller/test_command_versions.py`.
