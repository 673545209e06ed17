# A resume was acknowledged without storing its new tokenizer

- **Found by:** an independent model tester, clients: `resume_skips_tokenizer_storage`.
- **Symptom:** `submit --resume-from` named another tokenizer, whose server failed while the corpus was hashed. The command
  succeeded, and exports had no tokenizer once its source was deleted.
- **Cause:** `submit_job` ignored missing blocks for every resumed job, so that a lost tokenizer would not prevent a resume.
- **Fix:** It ignores them only if the source job or backup has the same attachments, or the idempotency key already has a job.
- **Cost:** A few more requests if blocks are missing.
- **Test:** `tests/jobs/test_resumed_tokenizer.py`.
