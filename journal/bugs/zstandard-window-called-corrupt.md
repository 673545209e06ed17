# A large Zstandard window was reported as corruption

- **Found by:** an independent model tester, connectors.
- **Symptom:** A file from `zstd --long=31` was "truncated or corrupt".
- **Cause:** Arrow's decoder has a limit of 128 MiB and no option for it, and every error was called corruption.
- **Fix:** The message names the window, and the pipe that reads the file.
- **Open:** An xz file with padding between its streams is still called corrupt.
- **Tests:** `tests/data/test_transient_faults.py`.
