# The web page, `status` and the events disagreed or misled

**Found by** an independent model tester, the web page. A model developer found the last three rows while comparing all reports on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A job that never committed again showed "recoveries: 3", and every fault was marked as a recovery | The counter and the marks are those of faults | They are labelled so. The metric keeps its name and value. |
| "Straggler" marked idle nodes, and nodes at 0.92 times the median | One state had two criteria, and the legend gave one | A node with a slow part is "slow", and the legend defines both |
| The banner gave the browser's error text, and no age | | It gives the age of the shown values |
| A disconnected node had no problem; a link with a final slash opened the queue; `only_problems=false` was read as true; "1 nodes"; "1.87 min" | | Each is corrected |
| Without enough witnesses, a job's reason advised `drain` of the nodes with its only copies | The reason was the log's alone | It adds that the job would then need `rebuild` |
| Meanwhile a queued job kept blaming a job that was paused | No record can be written, and listings cached the status by record | Every unfinished job that waits names the log's problem, which is part of the cache key |
| If the witnesses returned and no worker was lost, `paused` stayed a running job's last event | No record changed | The event `resumed` follows |
| `status` showed nothing where the page and `doctor` showed one copy | It reported only lost steps | It reports one copy too |

**Tests.** The last five tests of `tests/controller/dashboard/test_views.py` use Chromium. `tests/controller/dashboard/test_agreement.py` kills both nodes of a real cluster in turn, and
compares the page, `status`, `doctor`, the events and `/metrics` after each.
