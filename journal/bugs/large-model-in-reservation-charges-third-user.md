# A large model's turns in a shared reservation cause a third user excess

**Found by.** A model developer, in enumerated workloads of modelled jobs.

**Symptom.** Two users share 2 reserved nodes of 4, and take turns with a 2-node job and a 3-node large model. A third user on the remaining node gains
0.33 node-seconds of excess in each second of the large model's turns: 408 after 3,200 s, against 0 without the reservation.

**Cause.** Not established. It also shows without `_relax_displaced_demands`.

**Fix.** None was attempted, for lack of time.

**Test.** `test_turns_of_a_large_model_that_exceeds_a_shared_reservation_cause_others_no_excess` in `tests/known_issues/test_queue.py`, expected to fail.

**Later.** The queue's redesign has fixed it. Its test passes, and is in `tests/controller/queue/test_turns.py`.
