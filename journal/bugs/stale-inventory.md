# A stale inventory hid a corrupt chunk

**Found by.** An independent model tester, core: `core/stale_inventory_hides_corrupt_chunk`.

**How it showed.** A node started with corrupt segments and joined while its scrub ran. One chunk was never copied
again, with `copy_count=2`. The loss of the other host then lost the committed step.

**Cause.** The store built its inventory, read the manifest, and only then replied. A `ChunksLost` from the scrub
overtook the reply, the controller replaced its holdings by the older list, and a store reports each loss once. The
answers to `ReadInventories`, `DiscardChunks` and `CopyChunks` had the same window.

**Fix.** `storage/replies.py` sends all four. Under one hold of the catalog's lock, it removes the chunks that are no
longer available and queues the reply. A later loss is therefore queued later. A copy that has lost a chunk fails.

**Rejected.** Repeating the loss after the reply: a round of trimming deletes copies as soon as `CopyFinished` arrives.

**Cost.** One more pass over the listed chunks for each such reply, in memory.

**Tests.** `tests/storage/test_reply_order.py`, one for each reply.
