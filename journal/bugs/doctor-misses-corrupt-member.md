# `doctor` called the metadata intact while a member was corrupt

**Found by** the project's CI. `test_a_corrupt_member_is_named_and_changes_nothing` failed once there, and in 1 of 24 runs of
an independent model tester.

**Symptom.** `doctor` exited with 0 and "no corrupt value or member has been found". Both standbys had logged the corrupt
member, and the active controller had not.

**Cause.** The answer was whatever one process happened to remember. Each controller compares etcd's members in the
background, with 5 s between passes. A pass that runs while a member is still starting skips that member, and reads through
the other two never touch it. So for some seconds the active controller knew nothing, and `doctor` reported that as health.

**Fix.** `GET /metadata` ends the comparison's idle time, and says when the last complete pass began. `doctor` asks again
until a pass that began after its own start has ended. If that takes over 10 s, as for a large database, it reports what any
controller has found (`ControllerStatus.corrupt_member_count`), and otherwise states the age of its evidence.

**Rejected.** Asking the standbys alone would have fixed the run that was seen, but all three controllers can miss a member
in the same way. Comparing inside the request cannot work with a frozen member: one read takes 2 s of the request's 2.5 s.
Publishing the evidence in etcd would make standbys write, to a store that may just have been restored.

**Cost.** `doctor` takes one more pass, at most 10 s.

**Test.** `tests/controller/metadata/test_metadata_health.py`. The fault test is unchanged.
