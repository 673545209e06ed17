# A repeated unpin of an export's pin got status 503

**Found by.** An independent model tester, core (`repeated_unpin_of_export_refused`).

**Symptom.** With one of two hosts down, the first `DELETE` of a pin with a lifetime got 200, and its repetition 503.

**Cause.** The route read from the pin whether it needs two hosts, and the first attempt had removed that.

**Fix.** The job's machine remembers the last released pins with a lifetime. After a failover or an archival the repetition needs two hosts again, like any unknown pin.

**Test.** `test_cancel_unpin_and_delete_take_effect_but_are_acknowledged_only_with_copies` in `tests/controller/test_command_copies.py`.
