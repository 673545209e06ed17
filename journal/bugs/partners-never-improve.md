# Second copies stayed in one rack, or on a drained node

**Found by.** Independent model testers, storage and history: `storage/racks_not_restored`, `storage/drain_never_ends`.

**How it showed.** After a rack had been down for seconds, 321 further steps had both copies in the other rack, and its
loss left none. A node that was drained while no other host could take its copies was never released.

**Cause.** Partners were chosen only when a run started, and repair counted only hosts. Nothing asked again when better
nodes appeared.

**Fix.** One selector, `PartnerSelector`, serves the start of a run and every commit after a change of the members or of
the job's avoided nodes. The run restarts if the selector now gives strictly fewer drained partners, or fewer in their
owner's rack.

- Repair adds a copy in another rack to kept steps and to the last step of a stopped job. Trimming already preferred two
  racks, and deletes the third copy. Archived jobs are examined for the same condition.
- A node whose disk is too small for one more owner's chunks is chosen last. Without that, the first small node of a new
  rack would have received every second copy of a running job.

**Rejected or failed.** Rack copies of a running job's latest step. Each finished copy starts the next round, for a step
that has been replaced meanwhile, so the copying would not end while the partners stay in one rack.

**Cost and limits.** One restart, with full snapshots on the new holders. A better partner may keep failing, so the
delay between such restarts starts at 30 s and doubles. Copies that only add a rack need a disk that is half free, or
has 20% free and is about as full as a holder's; otherwise the first node of a new rack would be filled with old jobs.
Steps that find no such disk stay in one rack. With several racks, a controller examines all archived entries after a
takeover, 1,000 holder groups an advance.

**Tests.** `tests/simulation/test_copy_placement.py`, the first five.
