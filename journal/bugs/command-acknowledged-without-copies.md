# Commands were acknowledged without copies while the nodes were away

**Found by.** The README listed it as a known issue.

**Symptom.** A job that was submitted while no node was connected was acknowledged, and a restore of the metadata lost it.

**Cause.** A command waited only for the hosts that could store it at the time.

**Fix.** If the cluster has two hosts that are not drained, a command waits for two. It takes effect at once, and gets status 503, which names the
unavailable nodes, until they have stored it. The client repeats the request, which applies once.

The first fix exempted `cancel`, `delete` and unpins, because they must work on a cluster that has lost its nodes or filled its disks. They do so without the
exemption too: the effect is immediate, and only the acknowledgement waits.

**What remains.** `drain` is how an operator ends that wait, so it cannot wait itself, and a restore keeps no export, `verify` or `rebuild`. These are
acknowledged with the copies that are possible, and so is every command of a cluster without two undrained hosts. No waiting rule fixes that: the
metadata is then the only place for the command, and the restore replaces it. A log in the active controller's directory would not either, since any controller may take
over after a restore; it was not built. `train` and `local` wait only for their running nodes, which share the metadata's disk.

**Cost.** With fewer than two hosts that can store, `submit`, `update`, `pause`, `resume`, `cancel`, `delete`, lasting pins and unpins, and changes of accounts,
reservations and quarantines end with an error, although most have taken effect.

**Test.** `tests/controller/test_command_copies.py`, `tests/controller/test_cancel_restore.py`,
`test_a_submission_waits_for_absent_hosts` in `tests/simulation/test_restore_copies.py`, and for what remains
`tests/known_issues/test_restore.py`.
