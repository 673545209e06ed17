# A maintenance message in plain text or JSON failed a job

**Found by** an independent model tester, clients, without a script.

**Symptom.** A server answered 200 with such a message in place of a token file, and the job stopped as if the file had changed.

**Cause.** Text counted as an error page only after a redirect.

**Fix.** It also does if it has at most 4 KiB, and the file's name implies another media type.

**Cost.** On a server that labels all files as text, a file that is cut to 4 KiB pauses its job instead of stopping it.

**Test.** `tests/data/test_maintenance_pages.py::test_a_short_message_in_place_of_tokens_pauses_the_job`.
