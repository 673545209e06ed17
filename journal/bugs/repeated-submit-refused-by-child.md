# A repeated `submit --wait --output` was refused once a job started from its model

**Found by** an independent model tester, clients: `repeated_submit_refused_by_child`.

**Symptom.** In a restarted script of two stages, the first command, with its idempotency key, advised deleting the second job.

**Cause.** It exported again, and no export may replace a job's initial weights.

**Fix.** In that case, `submit` and `logs` export to a hidden directory and compare the weight files. If they are equal, `model/`
stays untouched, since new files would stop a job without hashes. Comparing recorded ancestors would be cheaper, but earlier
releases' exports have none.

**Cost.** That repetition reads both copies once. After a kill, `.compared-model` stays until the next such comparison.

**Test.** `tests/outputs/test_repeated_output.py`.
