# Slow reads on a partner stopped a job with a redo log

**Found by.** An independent model tester, operator: `slow_replay_never_commits`.

**Symptom.** Each read of the partner took 5% of its I/O timeout. Every attempt of a step failed with "the process that replays redo logs hangs".

**Cause.** The [replay before each commit](wrong-redo-log-counts-as-copies.md) had one timeout for a whole chain, of up to 32 files.

**Fix.** The child reports its reads, and the timeout is for silence. The same mistake was in two more places, which now send keepalives too:
the checksums that follow a failed replay, and a holder's replay at a reader's request.

**Cost.** At most ten small messages a second during a replay.

**Tests.** The last two in `tests/storage/test_replayer.py`.
