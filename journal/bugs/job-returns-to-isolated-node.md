# A job kept returning to a node that reached none of its peers

**Found by.** An independent model tester, follow-up: `followup/isolated_node_stalls_job_repeatedly`.

**How it showed.** One of three nodes reached only the controller. The job stood still for 102, 123 and 31 s within 420 s.

**Cause.** A job's avoidance of a node ended by time alone, and finding the node again took three failed loads.

**Fix.** After a fault that a network can cause, the node stays avoided until it and up to eight of the job's nodes have
reached each other's stores (`LinkProbes`). The nodes that took part in its faults are tested first.

**Rejected or failed.** Blaming a returning node at its first fault: each return would still cost 40 s.

**Cost and limits.** Two new messages. A repaired node returns up to 30 s later. The probe tests the stores' ports, not the
workers'. Each job finds the node for itself, and again after a failover.

**Test.** `tests/simulation/test_blame.py::test_a_job_returns_to_an_isolated_node_only_once_its_links_work`.
