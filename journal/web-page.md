# The web page

## Problem

The page must stay usable with 1,000 nodes and 100,000 steps, on a controller whose event loop also
commits steps. It may load nothing from other hosts, and job names come from other users.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Rendering | Server-side templates; a framework with a build step; plain modules | Plain modules that call the API. The wheel needs no Node.js, and there is no second way to authenticate. |
| Token | In the URL; a cookie; session storage and a header | The header. A URL ends up in history and logs, and a cookie would need protection against forged requests on the routes that write. |
| Names | Escape each use; never parse markup | Text nodes only. The security policy requires Trusted Types, so a later `innerHTML` throws. |
| Curves | Send all rows (22 MB as MessagePack for 100,000); every n-th row; mean and range | Mean and range of 2^k steps. Sampling hides the one-step spike that a user is looking for. |
| Nodes | One table; a map and pages | 1,000 cells by rack, and tables of 50 rows with problems first |
| The plan | Drawn in the browser; drawn by the controller | The controller. The 470-node plan has 147,456 tasks, and its picture took 0.6 s and 220 KB. `plan --picture` shares the code. |

The controller keeps each viewed job's points, and reads only new rows. A first view reads for at most
0.5 s a request and draws what it has, because responses time out after 2.5 s.

## What the screenshots and tests showed

- The first picture of the 470-node plan looked half idle, although the simulator predicted 8% idle
  time. Each node is in two stages, and a row showed only one. Rows now show the other stage's tasks in grey.
- `/metrics` had no charset, so a client decoded a job named `naïve` as Latin-1.
- The last label of the step axis was cut off at 100,000.

## Updating in place

Each refresh replaced all of `main`. In use, the job page jumped up 445 px every 3 s and tables lost their
horizontal scroll. The workaround for selections, to skip the refresh, froze the page without notice.

| Question | Options | Choice |
|---|---|---|
| Refresh | Restore scroll and focus afterwards; vendor a DOM differ; write one | `patch.js`, 50 lines. Restoring cannot save a click whose target is replaced between press and release. The views have no forms or markup to parse, which is most of a library. Only this option was built. |
| Reordered rows | Match by index; match by key | By key, or a focused link would silently become another job's. `insertBefore` clears focus and selection, so the siblings of a row in use move instead. |
| A selected value changes | Freeze it; update it | Update it and restore the range. Otherwise "select all" would freeze the page again. |
| Charts at 390 px | Scale a fixed `viewBox`; draw at the pixel width | The pixel width. Scaling 1,160 units to a phone made 11 px labels 3 px high. |
| Long names | Elide the middle; wrap | Wrap. The names of a sweep can differ anywhere. |
| Speed and time left | The last step; an exponential average; a window | A window of whole validation intervals. The last step gave 26 min, 6 min and 1 h in a row, and any other window still jumps when a validation step enters it. It belongs to the run, so a new plan starts afresh and nothing is stored. |

Nodes at 0.22 of their speed were not marked because the page took the minimum over all values of `speed`,
and that struct had gained a nested calibration, which made the minimum NaN. The only test edited
`relative_compute_time`. The views' tests now encode the protocol's own structs, and need no cluster.

## Known weakness

A straggler is measured against the median of its job, not against the plan's prediction for that node.
On a three-stage pipeline of equal nodes, the ratios were 0.74, 1.00 and 1.17, close to the threshold
of 1.25.

## Measured

With 1,000 nodes (999 stubs that send a heartbeat every 5 s), 120 jobs and SQLite, and with Chromium on
the same two Zen 5 cores, three runs:

| | Seconds |
|---|---|
| The queue view | 0.12 to 0.19 |
| A job of 100,000 steps, first view | 1.4 (one run) |
| The same job again | 0.10 to 0.11 (two runs) |
| `/metrics` | 0.08 to 0.14 |
