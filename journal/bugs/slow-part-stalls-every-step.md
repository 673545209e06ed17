# One slow part of a node stalled every step

**Found by.** An independent model tester, resources: `slow_partner_link_stalls_every_step`, `slow_disk_reads_stall_every_step`, `slow_data_path_stalls_every_step`,
`single_node_job_stays_on_slow_node` and `fixed_strategy_keeps_slow_node`. A slow node that one comparison had kept was a known issue.

**Symptom.** Steps took ten times as long for as long as they were watched, although healthy nodes were idle. `status` named no node, or a healthy one.

**Cause.** Three detectors each watched one part of some nodes: workers' CPUs, workers' incoming payloads, and disk writes. Nothing timed the replay of the redo log, the reads of
tokens, or the link of a holder without a worker. A single worker was its own median, only searched plans were compared, and each slowdown was compared once.

**Fix.** [One rule](../slow-parts.md) turns each part's timing into a delay of the step, and leaves out the node of a delay that lasts. The three detectors are gone.

**Cost and limits.** See that entry.

**Tests.** `tests/simulation/test_slow_parts.py`, `tests/controller/stragglers/test_detector.py`, and `test_a_worker_that_a_comparison_has_kept_is_compared_again`.
