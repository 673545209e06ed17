# `train` on a Slurm allocation

## The problem

Most CPU clusters run Slurm, and their users are not root. A second machine needed `init`, systemd units and three etcd members.
Slurm also differs from our own queue in one way that matters: a job's next allocation may share no machine with the last, and
the old disks are then out of reach. Every promise so far assumed that nodes return.

## Where the state lives

| Option | Result |
|---|---|
| All stores in the shared directory | No saves, but every step writes two copies to one file server: 730 GB for the 30B job. Rejected without a trial. |
| etcd and the witnesses on the machines | A requeue would lose the metadata, and need `recover --accept-loss`, with a new job id and a lower step. |
| SQLite in the shared directory, witnesses on the machines | Each new allocation would first have to give up all witnesses by `drain`, and so would `status DIR`. |
| **SQLite and both witnesses in the shared directory, chunks on the machines** | Chosen. The directory is an ordinary one of `train`, whose two nodes only store. `status`, `logs`, `rebuild` and a `train` without Slurm needed no change. |

The price: each commit waits for three small fsyncs on the shared file system, and the metadata is only as durable as that is. The
saves and the secret are there anyway. The two stores in the directory take second copies only when a single machine is left.

## Continuing on other machines

| Option | Result |
|---|---|
| A new job with `--resume-from` the save | The visible step goes back after a crash, and the history is split. |
| Drain the machines into the directory's stores | Two copies through one machine, and no periodic form. |
| **A save is a backup, and a rebuild loads it** | Chosen. Pins, retries, the check by a second host, the rename and the digest comparison exist already. |

Two things were missing. A backup could not be requested, only be due: `POST /jobs/ID/backups` does that. And a rebuild ignored a
backup of the lost step itself, because workers store only steps that they compute; after a complete save it would have recomputed a
whole interval. Now such a rebuild repeats no step, and ends with the next commit. A finished job has no next commit, so its last step
is still recomputed from the save before, which is why two saves stay. Letting a worker store the state that it has loaded would remove
that case, and would let `export DIR` work without recomputing.

`train` starts the rebuild itself. The alternative, an exit that names the machines, would stop an unattended job at night to ask a
question whose answer is nearly always the same: the recomputation is bounded by the save interval, and compares every digest.

## Finding each other

Tasks share nothing but the environment and the directory. Task 0 writes a file named after the job, restart and step, and holds its
`flock`. The others read the controller's address from it, and block on the lock. That one mechanism covers bad input before any
controller exists, an orderly end, and a kill. Polling the controller would not tell a long check of the corpus from a dead task.

The tasks run `scontrol requeue` themselves. A script cannot decide from `srun`'s status, which is that of the worst task: 137 both
for a lost controller and for a job that finished after a lost task.

## Traps

- **Slurm signals every process of a step.** Controllers and nodes exit on SIGTERM, so the save would have had no stores. The task blocks
  SIGTERM and SIGUSR1, and every descendant inherits that mask through `fork` and `exec`. The first version only read `sigpending`, and
  died of SIGUSR1: importing NumPy had started a BLAS thread before the mask was set. It now has handlers too.
- A preempted job that exits within its `GraceTime` counts as failed, and Slurm does not requeue it. The first version left every SIGTERM to
  Slurm, and so lost exactly the jobs that saved in time. A task now requeues a job that is still running and has a `PreemptTime`.
- On `scancel`, `srun` prints "forcing job termination", but the tasks still get their `KillWait`.
- `srun --mem` sets no variable in 22.05; `sbatch` and `salloc` do. Without one, only the cgroup says what the limit is.
- Linux's NFS client locks a directory only locally, and device numbers differ between clients. `status DIR` on a login node would have
  taken a running job for a stopped one, and started a second controller. So such a directory also has a lock file, and `cluster.json` its
  path. This is reasoned, not observed: no NFS server was available.
- A machine's name often resolves to 127.0.1.1 on itself. The controller's address is therefore the source of the route to another machine.

## What was run

Besides the tests, one job on a non-loopback address in a network namespace went through a preemption, a time limit of two minutes and a
`scancel`, and then continued without Slurm. Its 87 steps equal the reference's. Slurm ran without its affinity and cgroup plugins, so
CPU masks and cgroup limits are tested only with mocks. No save of a large model has been timed.

## Limits of cgroups

Only the root cgroup's memory limit was read, which is Docker's case. Slurm and systemd limit an ancestor of the process's own group: under
2 GiB, two nodes planned with 43 GiB each. All ancestors now count, also `memory.high` and CPU quotas. A quota is rounded down, because a
group that has used it is suspended as a whole, and every thread of a kernel waits for the others.

## etcd 3.4 to 3.7

3.6 renamed `--experimental-corrupt-check-time`, and 3.7 refuses the old name (etcd pull requests 19156 and 19959). The name now comes
from `etcd --help`, on the server itself, so one unit serves all versions. The tests of the metadata store pass with 3.4.23, and with
3.5.16 from Debian 13. No 3.6 or 3.7 was available: those rest on the pull requests, and on a wrapper that models their flags.
The newest build that conda-forge offered was 3.4.16. With it, the 40 tests of `test_etcd_store.py`, `test_size_limits.py`, `test_etcd_gate.py` and `local/test_etcd.py` pass too.

With client certificates, etcd logged "ignoring common name in gRPC-gateway proxy request" for every request. It does so if the request has
an `Accept` header, which `requests` adds by default. The client now sends none. Our certificates have no common name, so nothing else changes.
`--log-level error` would have hidden the warnings about slow disks too.
