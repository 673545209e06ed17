# Overlapping reservations lent nodes that their users needed

**Found by.** An independent model tester, core: `overlapping_reservations`.

**How it showed.** With 2 nodes reserved for two users and 2 for one of them, a third user's job preempted the other one's.

**Cause.** Reservations were filled in the order of their creation. The user with two took the shared one, and her own was lent.

**Fix.** Reservations with fewer users who have jobs are filled first. A user's nodes then move to her later, unused reservations
if others ask for the earlier one.

**Rejected or failed.** The order alone does not cover two shared reservations with one user in common. Moving nodes that nobody asked
for filled a shared reservation from a private one, and caused excess.

**Cost and limits.** Nodes move only to later reservations, so a chain of three or more is not always used in full.

**Tests.** `tests/controller/queue/test_turns.py::test_overlapping_reservations_lend_no_node_that_their_users_need`.
