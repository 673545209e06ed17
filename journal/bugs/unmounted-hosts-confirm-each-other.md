# Two hosts without the mount confirmed each other's backup after a failover

**Found by.** Reading, and reproduced with separate processes.

**Symptom.** Both had written a pending backup locally when the controller failed. It then counted, and the shared file system had none.
One such host also confirmed its own copy after a reboot, which changes its id.

**Cause.** Only the controller's memory had the writers. Its successor let one write again, and the other found its own copy.

**Fix.** `state.json` names the nodes of the host that wrote it, and each answer repeats them. A copy counts once another host reports it.

**Rejected.** Naming the writers in the job's record adds a transaction to every backup, and a restore loses them.

**Cost and limits.** The field `writer_nodes` in `state.json` and two messages. A copy of an earlier release names no writer, and counts once two hosts find one.
Requiring all hosts was not attempted: one that can neither find nor write a shared backup would keep it pending.
`tests/known_issues/test_storage.py` shows that limit.

**Tests.** `test_unmounted_hosts_do_not_confirm_each_other_after_a_failover` and `test_a_rebooted_host_does_not_confirm_its_own_backup` in
`tests/simulation/test_backup_visibility.py`, and `test_an_answer_names_the_first_writer` in `tests/node/test_agent_backups.py`.
