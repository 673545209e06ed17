# A rebuild ended, and lost its progress, while its holders rebooted

**Found by.** An independent model tester, core: `power_loss_abandons_rebuild`.

**Symptom.** The rebuild of a job whose parent was deleted ended with "no longer stored" after a power loss, and the job stayed paused when all nodes
were back.

**Cause.** A step whose holders were only disconnected was skipped, and the missing origin then ended the recomputation. Only automatic verifications
waited.

**Fix.** Without a complete state or a backup, every recomputation takes the newest state whose holders may return. A rebuild waits for them, unless
it keeps a job that could train from doing so.

**Test.** `test_a_rebuild_without_an_origin_waits_for_the_holders_of_its_progress` in `tests/simulation/test_backup_sources.py`.
