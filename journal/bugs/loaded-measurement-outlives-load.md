# A measurement that was taken under load stayed in a node's profile

**Found by.** An independent model tester, scale: after a power loss of over 400 machines, the median CPU cost of traffic rose from 7.9 to 23.6 s a GB, and the next job inherited it.

**Cause.** A recovering job does not wait for the links' measurement, which charges all busy time of the host to its bytes. A repeated measurement replaced the cost only together with a rate that
had doubled, and came early only for outliers. The disk was measured once. A speed that a job had measured for a node also stayed until another job had run a step beside that node.

**Fix.** Load can only make a figure worse, so any clearly better one replaces it: a cost that is a third lower, or twice the disk's rate. A node reports whether other processes
took over a quarter of its host's busy time, and then measures again as soon as it is idle. Each request for a plan first expires the old speeds of idle nodes.

**Rejected.** Subtracting the workers' CPU time. Their traffic would stay in the interface's counters, so the cost could be too low, and nothing raises it again.

**Cost and limits.** A host that always runs other programs, or several nodes, repeats 2 s of downloads while it is idle, at intervals that double from two minutes. An idle node writes up to 16 MiB with each repetition.
A new controller does not know which figures were taken under load, and corrects them with the round every 20 minutes. Loopback nodes, and those with `--network-gbit-s`, never measure again.
This has not run on separate machines.

**Tests.** `test_figures_that_all_nodes_measured_under_load_...` in `tests/controller/stragglers/test_links.py`, and `test_the_tries_of_a_node_that_stays_slow_...` in `tests/simulation/test_slow_parts.py`.
