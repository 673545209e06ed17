# A failed link between two racks stopped a job for as long as it was down

- **Found by:** an independent model tester, scale: `scale/rack_link_failure_stalls_job` (H4 of 77115ddf).
- **Symptom:** No commit in 900 s and 18 attempts. `doctor` exited with 0, and `status` named one pair of nodes.
- **Cause:** Each attempt taught the job one broken connection, and it avoided at most one node for that. Copies and loads did not know of links at all.
- **Fix:** The controller [probes the links](../failed-links.md), and each job leaves out enough nodes to cover all failed ones at once. Copies, second
  holders and loads use working links. `status`, `doctor` and an event name the racks.
- **Cost:** About 18 handshakes for each of a job's nodes after a broken connection or a stall.
- **Tests:** `tests/simulation/test_failed_links.py`, with random schedules in `LinkSchedule`.
