# Users who shared a reservation got no turns

**Found by.** An independent model tester, core: `shared_reservation_starves_user`.

**How it showed.** With 3 of 4 nodes reserved for two users, the second one's job never started: "reserved for other users".

**Cause.** Only excess orders the users of a reservation, and reserved nodes caused none.

**Fix.** Each reservation's use is compared with equal shares among its users, and the differences, which sum to zero, count as
excess. Urgent jobs and quanta apply within a shared reservation. Only users without a reservation get that reason.

**Rejected or failed.** At first, a user who waited for a turn was also due a share of unreserved nodes that were too few for the job,
for which an outside user paid.

**Cost and limits.** Excess that is not repaid when the reservation ends remains. No stored format changes.

**Tests.** `tests/controller/queue/test_turns.py::test_users_of_one_reservation_take_turns_of_whole_quanta`.
