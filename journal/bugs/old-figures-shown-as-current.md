# The page and the metrics showed old figures as current

**Found by** an independent model tester, web page.

**Symptoms and causes.** Each figure was the last one known, with nothing to say so.

| Shown | Cause | Fix |
|---|---|---|
| "running, 24 min left" with the controller stopped | The warning was above the scrolled view | It stays at the top of the window |
| Speed and time left during `verify` | They came from the last trained step | A recomputing job has neither |
| `soapstone_job_tokens_per_second` of a paused job | The same | It is 0 unless the job runs |
| "Copies 2" of a deleted job | The page kept its view after any error | A 404 clears the view |
| The straggler mark of an idle node | Its speed is measured only while it computes | The text says "when it last computed" |
| Ages and starts wrong by the browser's clock error | The page subtracted its own time from the controller's | It uses the responses' `Date` header |

**Cost.** Times are exact to one second, the resolution of that header.

**Tests.** `test_a_job_that_does_not_train_has_no_speed` in `tests/controller/test_reported_figures.py`, and in `tests/controller/dashboard/test_views.py`
those for a scrolled page, old figures and the controller's clock.
