# Peers without the secret could hold any number of a store's threads

**Found by.** An independent model tester, by reading.

**How it showed.** Only in a test: every unfinished handshake kept its thread and descriptor for 30 s.

**Cause.** The store starts a thread for each connection, and counted none.

**Fix.** Above 2,048 unfinished handshakes, a new one ends the oldest.

**Rejected.** Refusing new connections at the limit, because silent peers would then block every commit.

Connections with a read credential have [their own limit](unlimited-user-connections.md).

**Test.** The first of `tests/storage/test_resource_limits.py`.
