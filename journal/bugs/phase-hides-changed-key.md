# A past phase silently overrode a changed weight

**Found by** an independent model tester, clients: `clients/phase_hides_changed_weight`.

**How it showed.** A resume with `--set data.sources.web.weight=0` still trained 5 of 8 samples from `web`, with no message.

**Cause.** A source's `weight` and `global_batch_size` hold until a phase names them, and that phase lay before the first step. That is the documented
meaning, but the promised warning for a key without effect was missing.

**Fix.** A resume warns of such a key if it differs from the origin's. Letting the key win was rejected: the same job file would then mean other
weights in a resume than in an uninterrupted job. An origin that itself changed its mixture does not store the weights of step 1, so there the
warning also appears for an unchanged weight.

**Cost.** None.

**Test.** The last of `tests/jobs/test_ignored_changes.py`.
