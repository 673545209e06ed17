# The page skipped 50 jobs, and mishandled odd input

**Found by** an independent model tester, web page.

| Symptom | Cause | Fix |
|---|---|---|
| "Next" and then "Older jobs" skipped 50 jobs | A table's page index outlived its view | A new view resets all indices |
| A token or search of 9,000 characters gave a JSON parser's error | The HTTP server refuses such a request without JSON | The status is shown; a long token is refused by name, and a long search is not taken for an id |
| A job named " " had no visible link | Only an empty name fell back to the id | A blank one does too |
| A resize erased the wrong-token message | Each refresh of the sign-in form cleared it | It stays while the form is shown |

**Cost.** None.

**Tests.** `test_older_jobs_begin_at_their_first_page` and `test_blank_names_and_long_input` in `tests/controller/dashboard/test_views.py`.
