# The polls of 480 nodes saturated the controllers

**Found by.** The [benchmark of the lab's load](../lab-load.md), at its full size.

**Symptom.** All three controllers used a whole core, and their event loops blocked for up to 1.9 s at a time. A start that takes about 60 s without nodes, since it archives 20,000 jobs, took 87 s.

**Cause.** A node without a session asked each controller whether it was active, up to four times a second, each time over a new TLS connection.
Those handshakes exceeded one core, and the threads that load the metadata shared the GIL with them.

**Fix.** A standby holds a node's request until it is active, for up to 6 s. That is 80 handshakes a second, and the nodes also learn of the takeover at once.
A listener accepts 16 connections in each iteration of the loop instead of all, which had still blocked it for 1.5 s. Clients lengthen their delay between attempts from 0.1 s to 0.5 s.

**Test.** `test_a_node_asks_a_standby_once_until_it_takes_over` in `tests/node/test_discovery.py`.
