# Responses came from an old term, from undurable state, or went to a revoked token

**Found by** independent model testers (metadata, clients, follow-up): `metadata/deposed_controller_serves_old_specification`,
`clients/deposed_controller_stale_specification`, `followup/deleted_job_returns` and `clients/revoked_token_completes_request`.

**How it showed.** For seconds after a takeover, the old controller returned the specification and the node list from before an
acknowledged change. A job was 404 while its deletion was being written, and returned after a failover. A request whose body came
20 s after `user remove` created an operator account.

**Cause.** Each route had to remember to verify the term, and eight did not. Errors were raised from the desired record or registry.
The token was checked once, before the body.

**Fix.** `_bind` in `controller/http/application.py` verifies the term and the token after the body, for every route but
`GET /metadata`, which `doctor` needs without an etcd majority. A refusal waits until the job's record and the registry are durable.
`controller/http/ordering.py` checks the token again when a command applies, because admission can take minutes.
A job stays in listings until its tombstone is confirmed. Making those reads wait would have let one slow deletion block every listing.

**Cost.** One read of the term for the routes that had none. Concurrent requests share it. `/nodes`, `/cluster` and `/usage` wait for a
registry write that is in flight.

**Test.** `tests/controller/test_confirmed_reads.py`.
