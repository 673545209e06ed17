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
  digests there is no verdict.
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
