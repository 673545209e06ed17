# "Jobs at risk" omitted jobs without a copy

**Found by** an independent model tester, web page.

**Symptom.** With 235 ended jobs and 3 of 4 nodes killed, the list lacked 63 of the 116 jobs without a copy, and showed 47 that still had one.

**Cause.** The controller cut the list at 100 in arbitrary order, and the page sorted afterwards.

**Fix.** The archive's monitor also tracks the jobs without a copy. The summary has up to 1,000 of those first, and others fill it to 100. The page
counts what is left out.

**Cost.** While more than 100 jobs lack a copy, a summary has up to ten times as many entries. Listing all 50,000 of an archive every 3 s would block the controller.

**Tests.** `test_the_summary_lists_every_job_without_a_copy` in `tests/controller/test_reported_figures.py`; `test_omitted_jobs_are_counted` in
`tests/controller/dashboard/test_views.py`.
