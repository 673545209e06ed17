# Each step's handover was planned as if no other copy existed

**Found by.** An independent model tester, core: `handover_uses_one_target` and `second_copies_crowd_out_first`.

**Symptom.** Six jobs of two leaving nodes all went to one of four idle hosts, and then twice more to two others, so 4 or 5 were lost in a notice that sufficed. On short disks,
second copies of four steps took the space of the first copies of two others.

**Cause.** Targets were ranked by one step's chunks, sources by name, and every chunk with too few copies was equally urgent.

**Fix.** `nodes/copy_traffic.py` sums the copies in flight over all jobs. A copy goes to the target that receives the least, from the holder that sends the least.
A slow one is repeated only onto an idle target or from an idle holder. While any chunk is on leaving nodes alone, no other chunk of a leaving node gets a copy, and
such a first copy may take the space of a running job's next step.

**Limit.** Archived jobs are read 256 at a time, so the second copies of one such batch precede the first copies of the next.

**Test.** `test_the_copies_of_many_jobs_use_all_targets_and_both_holders` and `test_no_second_copy_takes_the_space_of_a_first_one` in `tests/simulation/test_departures.py`.
