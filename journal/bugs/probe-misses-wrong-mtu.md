# A link that dropped only large packets stopped a job

**Found by** an independent model tester, core (`core/mtu_fault_stalls_job`).

**Symptom.** An uplink between two racks dropped packets above 1,450 bytes. The job committed nothing in 600 s, although either rack could run it, and `doctor` found no fault.

**Cause.** A probe only completed the handshake, whose packets are small. No link counted as failed, so every attempt mixed the racks again.

**Fix.** A probe has the store echo 16 KiB, which fills a jumbo frame in each direction. The script's job then continued on one rack, and `doctor` named both racks.

**Cost.** One more round trip and 32 KiB for each probe, or 15 MiB for a node that probes 480 others. Probes run only after a fault.

**Test.** `tests/node/test_link_probes.py`.
