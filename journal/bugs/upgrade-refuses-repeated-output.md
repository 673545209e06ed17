# An unedited output of the second release was refused

- **Found by:** an independent model tester, clients.
- **Symptom:** The second release wrote an output, and another job started from it. After the upgrade, `logs JOB --output` to the
  same directory exited 2.
- **Cause:** `_is_same_export` in `outputs/export.py` also compared `soapstone_files.json`, which that release did not write.
- **Fix:** That record is not compared. An output whose config or tokenizer this release writes differently is still refused.
- **Cost:** None.
- **Test:** `tests/outputs/test_repeated_output.py`.
