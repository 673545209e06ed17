# `train` gave up during a healthy step

**Found by** an independent model tester, leads: `leads/pause_timeout_ends_healthy_step`.

**How it showed.** The token file was absent for a moment, and a step took longer than `--pause-timeout`. `train` exited 1 with "cannot
read" while the step was being computed.

**Cause.** A job stays `paused` until its next commit, and the timeout looked at the state alone. `verify` and `rebuild` had the same check.

**Fix.** `PauseTimer` lets the attempt that is running at the deadline end. It gives up if that attempt has had no workers for 10 s, so
failing attempts cannot extend the timeout again and again.

The first attempt gave up at the first status without workers. The script still failed, after the step had been computed: the workers
leave before the last commit is shown.

**Cost.** Giving up can take one attempt and 10 s longer.

**Tests.** The last two of `tests/outputs/test_one_history.py`.
