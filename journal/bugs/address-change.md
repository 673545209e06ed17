# A node with a new address kept advertising the old one

**Found by.** An independent model tester, core: `core/address_change_leaves_unreadable_copies`.

**How it showed.** After a change of its IP address, a running node rejoined and its copies counted, but nothing could
read them: `export` failed with "No route to host" while the other host was down.

**Cause.** The agent derived the store's listener and the workers' address once, from its first connection.

**Fix.** It derives them for each session, and moves the listener if the address differs. A connection over loopback
changes nothing, because a failover to a controller on the node's own machine would hide the store from all others.

**Rejected.** Exiting, which needs a service manager to recover.

**Limit.** An address given by `--bind` or `--advertise` stays as given.

**Test.** `tests/node/test_address_change.py`.
