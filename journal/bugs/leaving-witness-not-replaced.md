# A witness left on SIGTERM before its replacement was a witness

**Found by** a review of the design, and an independent model tester, leads (`leads/sigterm_freezes_metadata`).

**Symptom.** Of three hosts, one was drained and another got SIGTERM. That one exited within 2 s, and every command then got status 503.

**Cause.** The selection ranked a leaving node like a drained one, so the leaving one stayed as the second witness. A node that was avoided but still
selected counted as not needed.

**Fix.** A drained node that stays ranks before one that leaves. Either is needed until the desired set is the only one, and up to two of its staying hosts
have everything that was written before the notice. The log's thread publishes that answer with the roles that it was computed for, so that an older answer releases no node.

**Test.** `sigterm_beside_a_drained_host` in `tests/simulation/test_log_liveness.py`.
