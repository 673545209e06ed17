# An uplink's rate, and a congestion that most nodes measured, never expired

**Found by.** Known from earlier runs on virtual machines.

**How it showed.** Plans assumed the rates of a past congestion until the nodes restarted.

**Cause.** Only idle nodes far below the median measured again, and only within their rack. The agent also kept such a
result uncorrected, and joined the next controller with it, without its uplink's rate.

**Fix.** Every 20 minutes all nodes measure together, as at their start. Agent and controller apply one rule
(`LinksMeasured.update_node`): only twice the old rate replaces it. For an uplink, the measurement's own downloads must
show that, because the interface's counters include a job's traffic within the rack.

Four nodes in network namespaces joined through links limited to 20 Mbit/s. After the limit had risen to 300 Mbit/s, they
measured 230 to 290 beside a running job, which had no recovery (one run, without an uplink limit).

**Cost and limits.** Up to 4 s of full links every 20 minutes, also beside jobs. Loopback nodes, and nodes with
`--network-gbit-s`, never measure.

**Tests.** `tests/controller/stragglers/test_links.py`.
