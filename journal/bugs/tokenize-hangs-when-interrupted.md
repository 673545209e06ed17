# `tokenize` hung after Ctrl-C or a killed process

**Found by** an independent model tester, outside inputs: `outside/tokenize_hangs_when_interrupted`.

**How it showed.** In 9 of 10 interruptions of a `tokenize` with several processes, the command never ended. Submission used the same pool.

**Cause.** The workers of a `ProcessPoolExecutor` share one result pipe, whose write end the parent holds too. If one dies within a message, the
parent waits for the rest for ever.

**Fix.** Each process has its own connection, so its end is an end of file. Only an idle process is sent an item, so neither side can block the
other. Children keep SIGINT and SIGTERM blocked from before the fork, and the parent kills them. The threads that read URLs had a related fault:
after Ctrl-C or an error, their pool waited for the running reads, which now hash whole files. They are daemon threads that nobody joins.

**Cost.** A process waits for its next item while the parent writes a result; this was not timed. A writable `/dev/shm` is no longer needed.

**Test.** `tests/data/test_parallel.py`, in which a child writes half a message and exits.
