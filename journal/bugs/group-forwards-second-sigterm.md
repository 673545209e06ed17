# One SIGTERM to each process of a host counted as two

**Found by.** An independent model tester, core: `group_signal_skips_handover`.

**Symptom.** Both nodes of `node --count 2` exited at once when Slurm or a shutdown script signalled every process.

**Cause.** The parent forwarded its SIGTERM, and the node counted that as the second one, which ends a handover.

**Fix.** The parent forwards its first SIGTERM as SIGUSR2, which begins a handover however often it arrives, and its second as SIGINT.

**Test.** `test_one_sigterm_to_each_process_of_a_group_begins_one_handover` in `tests/node/test_agent.py`.
