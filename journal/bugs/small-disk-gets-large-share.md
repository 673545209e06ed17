# A small disk got a large owner's second copies

**Found by.** An independent model tester, core: `small_disk_partner_blocks_job`.

**Symptom.** On two large and two small disks, a planned job failed its first step for ever. With other node names it trained.

**Cause.** The planner sizes a share for a partner's of the same size, and owners were paired by name.

**Fix.** `fit_partners` gives other partners to the owners whose shares overfill a disk, the largest first. Pairs that fit stay as they were.

**Limit.** If no disk can hold a share, as with one large disk among small ones, the plan is still accepted.

**Test.** `tests/controller/replication/test_small_disks.py`.
