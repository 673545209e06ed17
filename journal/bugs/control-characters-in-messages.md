# One user's escape sequences reached other users' terminals

- **Found by:** an independent model tester, clients: `clients/control_characters_reach_terminal` (H1 of 77115ddf).
- **Symptom:** A `backup_url` with an escape sequence was printed raw by the operator's `doctor`, and by anyone's `logs` and `delete`.
- **Cause:** Only tables escaped their cells. Errors quote paths, and were printed as they came.
- **Fix:** `spec/terminal_text.py` escapes wherever free text is printed: errors, warnings, findings, a followed job's messages, the
  report of a resume, and the logs of controllers and nodes.
- **Rejected:** Refusing such names at submission misses the files that a glob matches and the texts of servers. A filter on standard
  output would also escape the progress bar and the coloured help.
- **Tests:** `test_a_followed_job_cannot_control_the_terminal` and `test_a_log_has_no_credentials_or_control_characters`.
