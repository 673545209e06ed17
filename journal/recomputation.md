# One mechanism for `rebuild` and `verify`

## The problem

`rebuild` ran the workers from an earlier step and discarded every step before the lost one. Nothing was
committed, so a kill sent it back to the start and the queue, which preempts at commits, never got its nodes.
Its flag stayed set after the copies had returned, and after it had failed for a deleted parent. `verify`
needs the same loop, with a comparison at every step.

## Options

| Option | For | Against |
|---|---|---|
| A child job | Verifies while the job trains; the queue and recovery come free | Its chunks have another job id, so a rebuild would need a copy across jobs. It appears in listings, quotas and `train` directories, which hold one job. |
| `reference` in the client | No controller change | One machine cannot hold the 30B model. |
| **The job's own runs, with a pin that moves** | Retention, repair and fencing already handle pins | A running job does not train meanwhile. That seems right: the steps would build on suspect ones. |

## What it took

- **Deletion.** Stores delete every unpinned step below the committed one. A late `Retain` for step N could
  therefore delete step N + 1 just after it was stored. That was harmless while those steps were disposable.
  With `is_recomputing`, a step of the current generation is obsolete only once a later one is pinned.
- **A mismatch proves nothing.** The verifying node may be the defective one. The step is repeated from the pin,
  without the nodes of that run if possible, and is wrong only if two recomputations agree. After six different
  digests there is no verdict. Since then, the rule also asks [who computed them](bugs/one-node-decides-verdict.md).
- **Other nodes.** Avoiding all original nodes but the `min_nodes` that the job needs would put a job that had the
  whole cluster on a handful. It gives up half instead, which also divides the work differently, and a mismatch
  moves it to the other half. The first fallback for busy nodes also kept half of the originals away; a job with
  `min_nodes = 2` then waited for ever beside its own two idle nodes.
- **A finished job stays `finished`** for clients. Its record goes through `queued` and `running`, because the
  queue and the archive read that, and the status shows the state to which it will return.
- **A deleted parent.** Keeping the origin pinned would forbid deleting the parent for weeks. Keeping the child's
  first step costs a state on the same holders as the latest, so both are lost together. `rebuild` refuses
  instead, before it changes anything.

## Result

Two one-core nodes that had trained a one-layer model for 100 s were replaced by empty ones, so 1,716 steps had
to be rebuilt. One run, on three shared CPUs:

| | Result |
|---|---|
| Another user's job of 3 steps | Finished during the rebuild |
| Steps rebuilt before a node was killed, and 8 to 10 s after it | 97, 258 |
| The lost holders return | A new step within 20 s |

The simulator runs 200 fault schedules with verifications at random times, in both durable formats.

## Details at 095310ed

### Verdicts on ancestors

A job descends from every step that it has resumed from, by job id or through a backup or full-state export, directly or
through other jobs, and from the step whose export is its `model.init_from`. That holds for archived jobs, and after the jobs in between have been deleted.

| The step | Its descendants |
|---|---|
| Is wrong | Fail, and a new one is refused |
| Is suspect | Have `suspect_steps`, and an `inherited_suspicion` that names the job to verify. If that job was deleted, they stay suspect. Any node counts as having computed a deleted job that ran on more than 16. |
| Was lost by `recover --accept-loss` | Are suspect, until a successor of its job commits that step with the same digest |

A verdict outlasts its job and a restore of the metadata. Other clusters know none of them.

`train` and `reference` ask for the verdicts on their job's ancestors whenever they start, and before they export. So does `export DIR`.
They ask the cluster in `SOAPSTONE_ADDRESS` or `--address`, and the directory of `train` that `--resume-from` has named. No other
directory is asked, such as the one that a `model.init_from` was exported from.

| The answer | The command |
|---|---|
| A step is wrong | Exits with status 2 and exports nothing. `export DIR --step N` only warns. |
| A step is suspect | Warns and continues |
| None for a job that started with `--resume-from JOB_ID`, because the address, token or authority is missing or refused | Exits with status 2 and exports nothing, also if the token is replaced during the run. `train` keeps its steps: repeat it with valid credentials. Without them, `export DIR --step N` only warns, and `--resume-from DIR` starts a new job. |
| None within 30 s, or another error, as from a controller of an earlier release | Warns and continues |

### Rebuilding

`rebuild JOB` recomputes the newest stored step that has lost both copies of a chunk: the committed step, or
else a kept one. It starts from the newest complete step or backup before it, or from the initial state, compares every
digest as `verify` does, and also restores the lost kept steps that it passes. It ends early if intact copies
return. For a job id it returns at once, and after its committed step the job trains on. For a directory it
waits, and trains no step. A second `rebuild` joins the first if that reaches the newest lost step, and is refused otherwise.

A backup counts if the controller can read it under the job's present `backup_url`, and it has the committed digest.
A job that trains on loads a backup of its committed step directly, and recomputes nothing.
If the nodes then cannot load it, the rebuild ends with that error. Repair the backup or move it away, and repeat the command.

A `--resume-from` job without a complete kept step or backup needs the step that it started from. Its parent keeps
that for its 8 newest such jobs, until either job is deleted. Without it, `rebuild` refuses, changes nothing and names the alternatives.
If the nodes cannot read the backup or weights that a finished job started from, it is finished again, and `recomputation.error` has the cause.
`cancel` ends its rebuild in the same way.

Both commands get nodes from the queue like training, and store every recomputed step on two
hosts. A fault or a preemption costs one step. If both holders of that step are away, the command begins earlier, and skips ahead
when one returns. They need disk space for one more step than training.
