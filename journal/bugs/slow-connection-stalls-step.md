# One connection stayed slow for 22 s (open)

**Found by.** The developers, in one of three final runs of the [OLMoE on 96 machines](../where-time-goes.md#the-olmoe-on-96-one-core-machines).

**Symptom.** One connection between two racks delivered input gradients at 0.2 MB/s for 22 s, and all machines waited. The step took 48.8 s instead of about 25, with the right digest.

**Cause.** Unknown. It began while the first snapshot saturated the capped links. Our first guess, the mesh's timer of 5 s, did not fit the traces, in which the sender wrote every 4 s.
A stale estimate of the congestion control would fit. The mesh's packing of activations was new, and no comparison rules it out.

**Attempts and test.** None. It was seen once, and has not been reproduced.
