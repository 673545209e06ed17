# A repeated `submit --resume-from` was refused

**Found by** an independent model tester, clients: `clients/resume_from_retry_refused`.

**How it showed.** The same command with the same `--idempotency-key` exited 2 with "use a new key", while the source job trained.

**Cause.** The client pinned the source's latest step again, which made it another submission.

**Fix.** The client first looks up the key, and resolves the job from the step that the existing one started at, without a pin. The
controller still compares the two submissions. A job's id depends on the account's id, which clients do not know, so the lookup is a new
route, `GET /submission`.

If the source has been deleted since, the job file is resolved as a resume of the existing job. A later tester (clients,
`retry_after_source_deletion_refused`) found that case.

**Cost.** One more request.

**Test.** `tests/end_to_end/test_submit_origin.py`.
