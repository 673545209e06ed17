# A job with a long list of files disconnected the nodes of the whole cluster

- **Found by:** an independent model tester, limits: `limits/job_broadcast_starves_pings` and `limits/sweep_restart_blocks_controller` (H5 of 77115ddf).
- **Symptom:** A job of 48 workers with a list of 32 MB never committed, and caused 175 `node_lost` events in 100 s. 32 jobs of 100,000 files that started
  together blocked the controller's event loop for over 5 s.
- **Cause:** Every start and recovery compressed the whole job on the event loop, in 0.25 s, and put it into each worker's `StartWorker`. Pings shared
  that queue, and a node without one for 5 s ends its session.
- **Fix:** Above 128 KiB, `StartWorker` only refers to the stored specification, which is compressed already. The agent reads it in pieces of 128 KiB, one
  at a time, and keeps it while it runs that job. A ping thus waits for at most one piece for each node, and a recovery sends nothing.
- **Rejected:** A second queue for bulk data would let a `StopWorker` overtake its `StartWorker`. Sending only the list of training files by hash leaves
  long lists of validation files and of removed files in the message.
- **Cost:** One round trip for each piece at a job's first start on a node. All of those bytes still leave the controller.
- **Not changed:** `WriteBackup` still carries the job, to one node.
- **Tests:** `test_a_large_job_reaches_each_node_once_in_small_messages` and `test_a_worker_is_started_only_with_its_whole_specification`.
