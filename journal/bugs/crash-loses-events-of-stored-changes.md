# A crash lost the events of stored changes

**Found by.** The design of the event log. It was a known issue.

**Symptom.** After a controller's crash, a job could be submitted, paused or finished without that event.

**Cause.** Events had writes of their own, which followed the record's.

**Fix.** A record carries the job's events that the log lacks, and the next controller adds them. [The event log](../event-log.md#which-events-a-crash-can-lose) has the options,
and the events of nodes that a crash can still lose.

**Test.** `test_the_events_of_stored_changes_outlast_a_crash` in `tests/controller/test_events.py`.
