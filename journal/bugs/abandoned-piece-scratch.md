# A lane was reused while an abandoned piece still had transfers

**Symptom.** One of 25 random plans with wide replicas, three lanes and random losses ended in "an activation changed in memory", in 8 of 11 runs.
No memory had been changed by the test.

**Cause.** After a loss, a piece that lacks weights is abandoned, so that other micro-batches can end in its lane. In a wide or non-resident stage, it
may already have started transfers from or into the lane's scratch, which then belonged to the next piece. In the traced failures, the last piece to end
had run in the lane of an abandoned one. The false report restarts all workers and counts against a healthy node. No wrong digest was seen, but a write
to a kernel's output while it runs would not be detected. No release has abandoned pieces.

**Fix.** Only pieces of resident stages of width 1 are abandoned. Any other ends the node's work in that generation. The case then passed 7 of 7 runs.

**Test.** `test_no_piece_follows_an_abandoned_one_with_transfers` fails in both of its cases without the fix.
