# A wiped etcd member started under its old identity

**Found by** an independent model tester, operator's tools, from two untried leads.

**Symptoms.** The unit of `init` started a member whose `member/` directory was empty. It voted for a lagging member, and an acknowledged job was lost. `local` started with
two wiped members if no node stored a job.

**Cause.** Both guessed "this is a first start" from weak evidence: the existence of a directory that the installation creates too, and the absence of jobs.

**Fix.** The unit's command writes `has-had-log` beside `member/` as soon as the member has a log, and refuses an empty log from then on. `local` treats a log entry after
Raft's first term as proof that a majority once existed, and a `wal` directory without a file as wiped.

**Rejected.** Writing the marker before the first start: one failed start, such as for a busy port, would then block the installation. The command becomes etcd, so
a forked process waits for the first entry.

**Cost.** One short-lived process at a member's first start.

**Tests.** `test_a_member_whose_log_is_gone_does_not_start` in `tests/operations/test_etcd_gate.py`, and `tests/local/test_etcd.py`.
