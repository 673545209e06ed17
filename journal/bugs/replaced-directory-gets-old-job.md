# A `train` whose directory was moved wrote into the next run's directory

**Found by** an independent model tester, researcher: `researcher/replaced_directory_gets_old_job`.

**How it showed.** `mv out out.old` while `train` ran, then a new job with `--output out`. `status out` showed the old job, the old run
overwrote `summary.json`, and the new job's own command was refused.

**Cause.** The lock is on the inode, but the command and its members write by path. The old nodes recreated their directories, with their
job's manifest, and the new cluster adopted it.

**Fix.** The command compares its locked descriptor with the path at every poll, and ends with an error if they differ. It then writes no
summary and leaves `cluster.json` alone. Each member does the same every 50 ms and kills its process group, because members keep running
while their command is stopped by Ctrl-Z. Jobs are [selected by id](train-directory-has-no-job-id.md).

Writing through `/proc/self/fd` or a working directory would close the window entirely, but would put those paths into every message, or
change the meaning of relative paths in the environment. So a window remains: a node can recreate its directory in those 50 ms, which the
next `train` refuses as another cluster's state, and a command that is stopped between a check and a write completes that write.

**Cost.** One `stat` every 50 ms in the controller's process and in the nodes' parent. A cluster of `local` ends too if its directory moves.

**Test.** `test_a_move_ends_the_members_of_a_stopped_command` in `tests/end_to_end/test_train_directory.py`.
