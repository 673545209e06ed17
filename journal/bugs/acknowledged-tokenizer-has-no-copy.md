# An acknowledged job's tokenizer has no copy (open)

- **Found by:** an independent model tester, storage.
- **Symptom:** A job is submitted while the nodes are disconnected, and acknowledged when they return. If the controller dies
  within about 1 to 5 s and a snapshot is restored, the job finishes, but its export warns and has no tokenizer.
- **Cause:** By reading: `confirm_blocks` in `controller/active.py` passes without a copy if no write has failed. The submission
  route then checks the hosts, but not the job's blocks.
- **Fix:** No fix has been tried.
- **Test:** In `tests/known_issues/test_tokenizer_copies.py`, expected to fail.
