# A controller that could not release writes kept its term

**Found by** a review of the design, and an independent model tester, history (`history/isolated_controller_keeps_term`, `history/controller_disk_hang_stops_cluster`).

**Symptom.** The active controller lost all nodes but kept etcd, or the disk of its directory hung. Nothing committed, and no standby took over.

**Cause.** The pulse proved only that the event loop reached etcd. The log's only thread also wrote the file `position`.

**Fix.** The pulse says whether the controller is blocked: it lacks sessions with enough witnesses, or its log has not advanced for 30 s. A standby that has
enough sessions ignores such pulses, and takes over after 10 s of them. The file is written on another thread, for which the log waits once, 0.1 s at most.

**Rejected.** Yielding whenever the log reports a problem. Witnesses with an fsync of over 5 s cause that too, and each new term would start again.
Both sides therefore apply one function to their own sessions, so equal sessions never cause a takeover.

**Test.** `tests/controller/log/test_blocked_controller.py` and `test_state_file.py`. The liveness schedules isolate controllers too.
