# The key of a `--new-epoch` job was accepted without that option

**Found by** an independent model tester, clients: `key_ignores_new_epoch`.

**Symptom.** After the source job's deletion, the same key without `--new-epoch` printed the earlier job's id, whose sample order differs.

**Cause.** Without the source, the client takes the order from the submitted job, so the two submissions were equal.

**Fix.** The submission's `origin` has the option, and the controller compares it.

**Rejected.** Deriving the option from the stored order. A new `sequence_length` gives the same order without it.

**Cost.** An optional field. A repetition must have the same option also where that has no effect.

**Test.** `tests/end_to_end/test_submit_origin.py`.
