# An etcd member ended without a log line (open)

**Found by.** The [campaign of flipped bits](../bit-flip-campaign.md), once, at seed 2.

**Symptom.** An intact member ended while the campaign had stopped it with SIGSTOP.

**Cause.** Unknown. A stopped process ends only by SIGKILL, so etcd itself cannot have exited then. We read every sender of that signal:

- The campaign does not use the product's supervision of etcd. Its launcher sets a parent-death signal from its main thread, which would
  have ended all members. Its own kills go through psutil, which checks for a reused process id, and a member has one fault in an episode.
- A node signals only its zygote and its worker, before they are reaped. A worker's id could be reused only after its zygote has died.

That leaves the kernel's out-of-memory killer, or another program on the shared machine. The run recorded neither.

**Failed attempt.** 426 freezes of 0.01 to 7 s in that harness, about half of them of the leader and a tenth just after a restart, ended no member.

**Fixed on the way.** Under `local` and `train`, a member that a signal had ended was reported as "exited with status 247", with an unrelated line of
its log. The report now names the signal (`tests/local/test_member.py`). On servers, systemd logs it and restarts the member.
