# The pin of `--resume-from` expired during a long scan

**Found by** an independent model tester, clients and connectors: `clients/origin_pin_expires`.

**How it showed.** When resolving the new job took over 600 s, `submit --resume-from RUNNING_JOB` ended with "step 55 is not stored", at
every retry.

**Cause.** `PinnedStep` renewed its pin only when a chunk was read.

**Fix.** A thread renews it every 60 s while the context is open. That covers `train` and `reference` too.

**Cost.** None.

**Test.** `test_a_pin_is_renewed_while_nothing_is_read` in `tests/outputs/test_one_history.py`.
