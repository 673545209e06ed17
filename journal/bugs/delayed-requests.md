# A delayed or repeated request undid a later one

**Found by** independent model testers (history, clients, follow-up): `history/delayed_resume_undoes_cancel`,
`followup/delayed_unpin_deletes_step`, `clients/delayed_attempt_undoes_later_command`, `clients/modify_job_applied_twice`,
`clients/own_token_retry_locks_out` and `clients/reply_cut_in_headers`.

**How it showed.** A proxy held a first attempt beyond the client's 3 s. The repetition was acknowledged, and so was the next command.
The first attempt then restarted a cancelled job, removed a new pin or revived a revoked token. After a lost response,
`update` got 412 from its own write, read again and overwrote a later update.

**Cause.** Every command was idempotent, and we took that for safe to repeat. It is safe only until the next command.

**Fix.** `protocol/request_order.py`. A job's record and the registry count their requests. An attempt names the count that it
expects, and applies only at that count, in the same write that raises the count and stores its id. On a mismatch the controller
returns the durable count, and a client that is still waiting repeats with it. Refusals and commands without effect count too.

Two designs were rejected on paper:

- Remembered ids alone do nothing against a request whose caller gave up, because that id was never seen. An evicted id also applies again.
- A deadline in the request needs synchronized clocks, and the promises cover clock jumps.

An attempt that expects N can only be request N + 1, so the last 64 ids decide whether it applied. A first attempt has no count, and
never applies.

The client repeats `user token` with the new token after a lost response and a 401. It treats a response without a length whose
body is not JSON as cut; `http.client` reports a connection that closes within the headers as an empty 200.

**Cost.** Every command takes one more round trip, and writes even if it changes nothing. A record grows by up to
1.1 KB. Concurrent commands on one job, or on the registry, take turns. Requests on different jobs are not ordered against each other.

**Test.** `tests/controller/test_request_order.py` delivers every recorded attempt again, after a failover.
