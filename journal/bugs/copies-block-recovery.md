# After the loss of a node, copies filled the disks for good

**Found by.** An independent model tester, operator: `replaced_node_never_resumes` and `node_loss_overfills_disks`.

**Symptom.** A job with kept steps lost a node. Although its plan fitted the survivors, or a new node joined, it never committed again, and the
nodes reported "No space left on device". Nothing was lost.

| Cause | Fix |
|---|---|
| Up to four copies to one disk each ignored the others' buffers, and together took the reserved space. | Copies reserve their unwritten bytes under one lock. |
| The chunks of a full disk got third copies in the space of the next step, which filled the next disk. | Only a missing copy takes that space. |
| With two full holders, a third copy was never deleted. | The fullest disk deletes it, after the other two have been verified. |
| [The move before a run](copies-overfill-small-disks.md) tried each state once, and deleted nothing unless all of it fitted. It copied a chunk to both new holders. | A move deletes the chunks that both keepers have verified, and a present holder can be one of them. Passes repeat while they free space. Holders with under two steps free take part. |
| A nearly full disk had no room to rewrite a segment without its surplus chunks. | They become holes, as in [the compaction](redo-log-blocks-recovery.md). |

**Failed.** Partial moves to both new holders still left a disk short in the simulation, with third copies that it could not delete.

**Cost and limits.** Each move waits for a heartbeat. After 8 passes, or one that frees nothing, the run starts anyway, and a failed step leads to further passes.
A file system without holes keeps the surplus. If a power loss follows a hole before its record is durable, the store lists that chunk until its first scrub.

With these fixes, all 18 clusters of the two scripts continued. In one, a write beside the running copies still found the disk full, which cost one restart.

**Tests.** `tests/simulation/test_full_disk_recovery.py`, the tests of holes in `tests/storage/test_discarding.py`, and
`test_a_copy_counts_the_unwritten_bytes_of_a_concurrent_one` in `tests/storage/test_resource_limits.py`.
