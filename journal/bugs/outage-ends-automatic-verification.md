# A short outage of two nodes ended an automatic verification

**Found by.** An independent model tester, core (`node_restart_ends_automatic_verification`).

**Symptom.** A `--resume-from` job was verifying suspect steps when its holders restarted. It failed with "cannot be recomputed", and `resume` trained on from a wrong step.

**Cause.** Missing chunks ended any recomputation that the job could do without, whether their holders were absent or had lost them.

**Fix.** An automatic verification pauses the job while each missing chunk of an earlier step has a holder that is absent or silent, and not drained.

**Cost.** If those holders never return, the job waits until `drain` or `verify --cancel`. A manual `verify` still ends with an error, and can be repeated.

**Test.** `tests/simulation/test_verification_outage.py`.
