# With a rack of one host, two lost hosts destroyed all kept steps

**Found by.** An independent model tester, core: `one_host_rack_loses_kept_steps`.

**Symptom.** With racks of three hosts and one, every step stayed on the same three pairs of hosts.

**Cause.** A kept step moved only to a pair that spans as many racks and that its predecessor does not use. There was none, so nothing happened.

**Fix.** With four hosts or more, such a shard keeps a third copy, for as long as its step is one of the two newest kept ones.

**Failed attempts.** Counting known hosts instead of connected ones kept third copies on the last three. Making the second newest step avoid the newest one's pairs
chose, in one test, copies for deletion that a later step's redo log builds on. Keeping any third copy whose best pair was shared also kept those of
chunks that a move could separate, which a random schedule of deletions found.

**Cost.** Up to 12 more bytes a parameter for one or two kept steps. They use only spare space, and no quota counts them.

**Test.** `test_racks_of_unequal_size_leave_a_kept_step_after_any_two_losses` in `tests/simulation/test_holder_pairs.py`.
