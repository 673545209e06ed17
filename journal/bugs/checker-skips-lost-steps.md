# The check of two lost hosts never saw a lost step

**Found by.** Known from reading: the branch for lost steps had never run.

**How it showed.** A test that erased both holders of a step found no lost step.

**Cause.** The check listed a job's checkpoints after the loss, and that listing omits steps without a copy. It would also have
missed an intact step that the listing dropped.

**Fix.** It lists them before, and requires that exactly the lost ones leave the listing and refuse an export. A test runs both
branches and the availability check. The product passed unchanged.

Eight new seeds with `--slow` (7200 to 7207) injected 173 faults on overloaded cores, and broke no promise. Their longest stall
was 95 s.

**Cost and limits.** Two process tests.

**Tests.** `tests/faults/test_host_loss.py`.
