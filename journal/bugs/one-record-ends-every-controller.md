# One bad record could end every controller in turn

**Found by** a review of the design. Neither it nor 978 random actions of a tester found a trigger, so the tests inject the exceptions.

**Symptom.** An exception in a job machine's constructor, the queue, the archive or the handovers ended the process. Each standby loads the same state.

**Cause.** Only some calls were isolated.

**Fix.** A stored job whose machine cannot start is failed, and keeps its steps. A record that would not decode [is not written](refused-write-blocks-log.md).
No exception leaves a handler of the coordinator, including one that is added later (`coordination/isolation.py`). It fails its job, ends its node's session,
or is repeated with its task. The term's background loops start again too. `doctor` names each such error.

A first fix isolated four tasks one by one. It left out verdicts and joins, since a skipped verdict could let a suspect step pass as clean. Now a pass of the verdicts
counts only once it has ended, so requests examine their own ancestors until then. A node whose quarantine raises loses each session before it gets a worker.

**Test.** `tests/simulation/test_isolation.py`.
