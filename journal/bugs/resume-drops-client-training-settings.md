# A resume lost the precision and batch size that a program had set

**Found by.** An independent model tester, clients.

**Symptom.** A job submitted through the Python client with another precision, `z_loss` and batch size resumed with the job file's values.

**Cause.** The comparison of the job with its file listed only `skip_steps` of `[training]`.

**Fix.** It lists every key of that table that a resume does not pin otherwise, and `data.document_attention`. The batch size counts only if the job had no phases: a tester found
that the first version took the size of a phase at step 1 for a program's, and kept it after that phase was removed.

**Test.** `tests/jobs/test_kept_settings.py`.
