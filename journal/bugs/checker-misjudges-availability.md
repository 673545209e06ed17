# The checker accepted failed final reads, and joined separate timeouts

**Found by.** Reading the checker, and seed 9103 of the random campaign.

**How it showed.** A final listing or cancellation could be unavailable without a violation, and the CI's campaign checked no
availability. Conversely, two submissions that each timed out once, 315 s apart, counted as one long outage.

**Cause.** Only exports, histories and samples were required at the end. A series of failures ended only with a success, although
submissions are rare.

**Fix.** Any failed final read is a violation. The CI's campaign checks availability, with the limit for a hang. A series also ends
after 10 s without a request. The summary's longest stall ends at the recorder's cancellation.

**Cost and limits.** The campaign of flipped bits records no intervals for its faults, so only its final reads are checked.

**Tests.** `tests/faults/test_checker.py`.
