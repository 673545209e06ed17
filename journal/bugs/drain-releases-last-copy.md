# `drain --wait` released a node with the only copy

**Found by.** Independent model testers, storage and leads: `storage/drain_ignores_hung_holder`,
`leads/drain_forgets_archived_holder`.

**How it showed.** `drain --wait` printed `drained` for a node with the only intact copy of a step. In one case the
node's disk hung. In the other it had been down when the job was archived.

**Cause.** "Not among the reported holders" was taken for "holds nothing". That is true only of a node that has
reported. The archive's entry kept a disconnected holder only for chunks with no copy at all.

**Fix.** A connected node counts as known only if it has answered the job's fence and its store has no error. Otherwise
every chunk concerns it, as for a disconnected node. `add_recorded_holders` keeps the recorded holders of every chunk
with fewer than two copies, in the archive's entry and in the record. Repair had the same mistake: it recorded new
holders only once the whole step had two copies, so it now records them after every round.

**Rejected or failed.** Keeping hung, connected holders in the entry. Nothing audits a node whose disk recovers within
one session, so a copy that it had lost would have counted.

**Cost and limits.** The drain of a node with a failing disk waits for any step that lacks a copy, also one that the
node never held. A job that lacks a copy is not archived while one of its stores has not answered, because its entry
would omit that node.

**Tests.** `tests/simulation/test_copy_placement.py`: `test_a_node_whose_store_hangs_...` and both `test_a_holder_...`.
