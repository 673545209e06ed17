# `submit` and `user token` took effect without giving their result

**Found by.** An independent model tester, restores (`restore3/unacknowledged_token_is_lost` and `unacknowledged_submission_runs_twice`).

**Symptom.** With one of two hosts down, `user token` revoked the old token and printed none. `submit` failed, and its repetition made a second job.

**Cause.** [An earlier fix](command-acknowledged-without-copies.md) answers with status 503 after the effect, and the client then discards the token or key that it has generated.

**Fix.** A new job, a new account and a new token are refused before any effect while fewer than two hosts can store. A host can fail just after that
check, as a frozen one did for a later tester (`frozen_host_loses_new_token`). So the client's error has the token or key whenever
the outcome is unknown, and the controller's names the new job, not its origin.

**Cost.** During such an outage, a token can be replaced only after a `drain` of the absent hosts. A token can appear on standard error.

**Test.** `tests/controller/test_command_copies.py`.
