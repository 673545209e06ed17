# One diverged etcd member was believed

**Found by** an earlier review, by reading (K12). Reproduced here on three real etcd members with the controller's store, not with whole controllers.

**How it showed.** After one corrupt byte, a member skips each transaction that compares that value. If it skips a takeover, it keeps the old term.
A write of the deposed controller then succeeded on that member alone, and was reported as applied. With the other two members
unreachable, a read returned the old term, so the deposed controller would have served.

**Cause.** A successful write was not confirmed, on the reasoning that its conditions came from confirmed reads. They did, but before the takeover.
A read without a witness was accepted for the sake of availability.

**Fix.** After a conditional write, a second member must have the written value, now or at the write's revision. Otherwise the write is
settled like a failed one. No answer is accepted without a second member, until the corrupt member is known.

**Cost.** One more plain read for each write. A commit on three local members took 10.8 and 10.0 ms, against 5.8 and 5.0 ms (medians of 500, alternating runs on a busy machine).
A controller that reaches only one of several configured members is unavailable, so give it all endpoints.

**Test.** `tests/controller/metadata/test_diverged_member.py`.
