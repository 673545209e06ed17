# One bad record could end every controller in turn

**Found by** a review of the design. Neither it nor 978 random actions of a tester found a trigger, so the tests inject the exceptions.

**Symptom.** An exception in a job machine's constructor, the queue, the archive or the handovers ended the process. Each standby loads the same state.

**Cause.** Only some calls were isolated.

**Fix.** A stored job whose machine cannot start is failed, and keeps its steps. A record that would not decode [is not written](refused-write-blocks-log.md).
The queue, the archive, the handovers and the link checks log an exception once, and are repeated, so running jobs and commands continue.

**Not changed.** The verdicts' pass and the handling of a node's join still end the process. Skipping a verdict could let a suspect step pass as clean.

**Test.** The last two tests of `tests/simulation/test_isolation.py`.
