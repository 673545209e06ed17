# A flipped bit in a backup's manifest changed the resumed job

**Found by.** An independent model tester, clients.

**Symptom.** `start_position` 12 became 10, and the resumed job trained two samples twice.

**Cause.** The digest covers only the tensors and the step.

**Fix.** `state.json` has a checksum of its JSON values, without the writers, which a node can add later. Manifests of earlier releases have none.

**Test.** `tests/jobs/test_manifest_checksum.py`.
