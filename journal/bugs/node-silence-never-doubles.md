# The timeout for a silent node never doubled

- **Found by:** independent model testers, core and design review: `core/node_silence_never_doubles` (H4 of 77115ddf).
- **Symptom:** A job needed a node that froze for 6 s of every 8 s. Each freeze disconnected it, and nothing was committed.
- **Cause:** Only the timeouts for workers and for progress doubled.
- **Fix:** A node's timeout doubles each time that its silence interrupts a job's step, until that job commits or stops. Each `Ping` tells the node
  its present timeout, because in a partition the node would otherwise end the session itself.
- **Rejected:** Doubling for every silent node. An idle holder would then keep its long timeout, and its death would leave chunks with one copy unnoticed.
  Sending the timeout only in `Welcome` would slow that node's failover for the whole session.
- **Tests:** `test_a_node_that_keeps_freezing_is_finally_tolerated` and `test_the_silence_of_an_idle_node_lengthens_no_timeout`.
