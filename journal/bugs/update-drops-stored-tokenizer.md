# An update replaced a stored tokenizer by a missing one

- **Found by:** an independent model tester, clients, by reading.
- **Symptom:** `Client.update_job` accepted another tokenizer whose files had changed since the job was resolved. Exports then had
  none.
- **Cause:** It ignored the result of `_store_attachments`.
- **Fix:** It refuses missing files, unless the stored job has the same tokenizer. That read leaves the caller's ETag unchanged.
- **Cost:** One more request if files are missing.
- **Test:** `tests/jobs/test_job_updates.py`.
