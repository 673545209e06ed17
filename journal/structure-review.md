# A newcomer's review

The question was whether a programmer who has not seen the code can find the way from a command to the
disk, add an operator, and use the commands from the manual alone. The method was to read the source along
one job and one gradient, to scan it mechanically, and to type the README and over 100 commands, more than
half with a mistake, into a fresh clone and virtual environment.

The reading covered nearly all of `src/`; a few short modules and the end of the SIMD layer had only the
scans. The kernels were read for structure, without checking their index arithmetic.

## Structure

`docs/architecture.md` listed packages and concepts but named no module, so the path of a job had to be
found by searching. It now has one table for a job and one for a gradient, and defines the terms.

| Finding | Change |
|---|---|
| `protocol/` had 40 modules, of which 10 were the queue | `protocol/queue/` |
| The queue's `shares.py` counted nodes, while a share elsewhere is of micro-batches | `queue/division.py` |
| `accounts.py` also reserved and drained nodes | `queue/reservations.py` |
| Written twice: the choice of the largest `max_nodes` nodes, the prefix of error messages, the sum of digests, the bytes of a state, which nodes share a disk, the `Address` type | One of each |
| In tests, written twice: a wait loop, a cluster builder, the digest of a backup | One of each |

A top-level `queue` package was rejected. Its policy is below the job's state machine and its commands
are above the coordinator, so the layers would have needed two packages for one topic.

A scan for runs of six like lines found 49 pairs in 528 files. 38 were alike only in shape, and most of the
other 11 were option lists, imports and kernel signatures. It found none of the duplicates above, which are
one to ten lines long and worded differently. A scan for names that are defined but never used found one
attribute and one type alias in `kernels`; its other hits were callbacks of libraries. No comment in `src/`
tells history. Hand-written plumbing has a stated reason in each case that was checked, such as the
streaming safetensors writer and the kernel cache.

Left as they are:

- Several class names have two meanings in different packages: `Checkpoint`, `Shard`, `Member`, `Claim`,
  `Pool`, `Schedule`, `Span`, `Repair` and `NodeGroup`. `Checkpoint` (job settings, or a committed state) and
  `Shard` (of an operator, or of a placement) are the ones that mislead. Renaming them touches many files
  that were being changed for speed at the time.
- Three directory locks call `flock` themselves. Each has its own waiting rule and message.
- Three benchmarks each build a `Job` by hand.
- In `kernels`, three short loops are written twice: the stack of the sum tree (`norm.py` and
  `cross_entropy.py`), a token's random key (`dropout.py` and `attention_dropout.py`) and a spin wait
  (`attention_backward.py` and `dispatch.py`). They are in inner loops, so merging them needs a benchmark.

## A new operator

The claim was that an operator needs one module and its kernel. An elementwise operator would prove
little, so the test's operator, `x * (1 + x @ w)`, has what is hard to lower: a parameter, a sum over a
dimension that plans cut (in both directions), a private tensor that the backward pass reads, and a deferred
weight gradient. It and its three kernels are defined in `tests/`.

No line of the planner or the runtime had to change. Six named strategies and ten random plans give the
reference's digests, with the operator cut by tokens, cut by features and recomputed. Equal digests do not
show that a gradient is right, so one is also compared with a finite difference of the loss.

The claim leaves out two things, which the architecture page now says: the model builder must use the
operator, and `stored_tensors.py` must name its parameters for export. The test runs engines over sockets in
one process, because nodes run no code from outside the package.

## Three gaps in the queue

**Quotas ignored redo logs.** With a snapshot every 8 steps, a copy peaks at 59 bytes a parameter, and the
quota counted 24. Sizings and plans now carry the log's bound. A sizing takes the longest interval over
the node counts that the job may get, because fewer nodes can mean a longer one, and a job that is admitted
on a low figure would later be held for exceeding its quota. Steps that are full snapshots count no log, so
a finished job's usage does not change. Asking the stores for their true bytes was rejected: the figure would
change with every step and miss disconnected nodes.

**Some faults were retried for ever, in silence.** Stalls, broken connections and failing stores showed only
as alternating `starting` and `running`, while the job kept its nodes.

| Option | Result |
|---|---|
| Fail after N attempts | Rejected: a network that is broken for an hour would end a three-week job that could finish |
| Only report the count | The job still blocks its nodes |
| Report from the 3rd fault; from the 10th, pause, free the nodes and retry every 60 s | Chosen. In the simulator another job that needs all nodes finishes in the gap, and the first one finishes once the fault ends. |

Lost nodes do not count, because a large cluster can lose many in one recovery. The cost is up to 60 s of
further delay after a long fault. Freeing the nodes made an old flaw likely: a paused job that was queued
again kept showing `queued` while it ran. It now keeps its reason for the pause until it commits.

**A job submitted before any node had joined was never sized.** It escaped its user's quotas, had no default
`max_nodes`, and if it could never fit, it asked for one more node after each failed plan. The controller now
sizes such jobs in order of submission once the joins have settled.

- Refusing early submissions was rejected, because `train` submits while its nodes start.
- The only job of a cluster is not sized unless it has a quota. Its first plan is the same check, and a
  second planner process would compete with the start of `train`.
- A job that has committed a step only gets its sizing. The first version refused it too, so setting a quota
  would have failed a job that had run for days. The job is not held until the answer arrives, so a very
  small one can pass this way; the quotas on held nodes and stored bytes still apply to it.
- A job with more `min_nodes` than have joined waits instead of failing, since nodes may still be starting.

## Mistakes at the command line

`make demo` took 84 s from a fresh clone with an empty kernel cache, on four busy cores. Every mistake in a
job file gave one message and status 2. These did not:

| Mistake | Before | Now |
|---|---|---|
| `export --output` names the job's own directory | **Overwrote its `config.json`** | Refused |
| A token with a line break or a non-Latin character | A traceback, in one case with the token in it | Refused, without the token |
| An output file that is a directory or cannot be written, in `plan`, `profile` and `tokenize` | `Errno` text about a temporary file, status 1 | Names the option and path, status 2 |
| `--ca-file` is no certificate | OpenSSL's text, status 1 | Names the file, status 2 |
| A job's name, an empty string or another directory in place of an id | "no cluster given", or "404: Not Found" | Says that it is no job id |
| `update --set steps=5` | "unknown key; the nearest valid key is resources" | Says which keys can change |
| `-h` | Unknown option | The help |

In the manual, the README's commands were not on the `PATH` after `make demo`, the `--resume-from` example
was refused for the demo's job, and `max_gradient_norm = inf` was documented but is refused. Defaults of the
block sizes, kept checkpoints, two API routes and the notes on etcd were each on two pages, or on the wrong one.

The operator's guide needs several servers and was not run again. Of the benchmark commands, only `--help`
was run here.
