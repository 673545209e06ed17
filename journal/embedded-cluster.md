# The embedded cluster and the output files

`soapstone train` has to start a real cluster in seconds, leave no process behind however it ends, and
keep `steps.jsonl` exact across crashes. Measurements are from a 32-core Zen 5 machine that other
work was using, under `taskset`.

## Start-up

The target was a first commit within 5 s with warm kernels and 60 s with cold ones, also on 2 cores.

The first version started each node as its own interpreter. Importing what a node needs took 1.1 to
1.5 CPU seconds before any kernel was loaded, so four nodes on two cores would have spent half of the
budget on imports. It was replaced before it ran end to end, so there is no timing of the whole. Now
one child loads and verifies the kernels and forks all nodes, each as a process-group leader.

`python -m benchmarks.startup`, 4 nodes on 2 cores:

| Kernel cache | First commit | Exit |
|---|---|---|
| Cold | 21.1 s | 22.0 s |
| Warm, three runs | 2.8, 2.9, 2.5 s | 3.5, 3.7, 3.2 s |

`python -X importtime` found two imports that mattered more than anything in the launcher:

| Import | Seconds | Decision |
|---|---|---|
| `ml_dtypes` | 1.0, in `train` and again in the nodes' parent | Imported only for bfloat16 tensors |
| `tensorboardX` | 2.3, because it imports PyTorch if that is installed | Not used |
| `tensorboard` (its record writer and protobuf only) | 0.3 in a new environment, 0.1 after NumPy | Used, although it is the larger download |

`make demo` from a fresh clone on 2 cores, with empty pip and kernel caches, took 100 s. The first
attempt failed at the export: without Transformers to cap it, pip chose tokenizers 1.0, which lacks
`pre_tokenizers.ByteLevel`. No test could see that, since the test environment has Transformers. The
dependency is now capped, and only a fresh `make demo` checks the runtime dependencies by themselves.

## Ending processes

Each child gets its options on standard input, which keeps secrets out of `ps`. The parent holds the
pipe open, and a thread in the child kills its own process group at end of file. This works after
`kill -9` and for etcd, which runs under such a child. Forked nodes use the parent-death signal.

The directory lock is an `flock` whose descriptor every member inherits. So a second `train` cannot
open the stores while members of a killed one are still exiting; it waits up to 3 s for them.

Ports are reserved by binding them with `SO_REUSEADDR` and not listening, so the controller can listen
there while no other socket is assigned the port. Nodes can then start before the controller is up.
etcd stores its peer URLs, and free ports differ between starts, so peers use Unix sockets.

## CPUs

Pinning node i to CPUs `i * C` onwards would put two `train` commands on the same few CPUs of a large
machine. Each node instead gets a disjoint share of all available CPUs as its affinity, and threads are
pinned only if they fill that share. This was reasoned, not measured.

## A paused job

Nodes are not restarted, so a job that loses both holders of a chunk never resumes by itself. Exiting
at once would hide the paused state from clients and would be wrong if one holder is only frozen.
Waiting forever hangs scripts. `train` says why it waits and gives up after 120 s, and only if a member
has exited.

## steps.jsonl

The controller's history is written in the commit's transaction, so the file is only a view of it and
is never fsynced. On opening, it is cut at the first line that is torn, unparsable or out of sequence,
and the rest is fetched again. The TensorBoard file is rebuilt from the same lines, with the commit
times as wall times, so its bytes are identical and no step repeats. A test cuts the file at every byte.

## Full-state backups

A dump of chunks would tie a backup to the chunk layout. A backup is instead three Hugging Face model
directories (weights and both moments) and a manifest, so the importer and exporter are reused and the
backup loads in Transformers. The controller checks the state digest after the workers have loaded it; a
test flips one bit in a moment and expects a refusal.

## Job files as people save them

Of 29 variants of a job file and 25 of a cluster file (byte-order marks, CRLF, other spellings), none
was misread. Two findings were fixed: a no-break space gave only a line and a column, so the message now
shows the escaped line; and printing a non-ASCII name failed in an ASCII locale.

## The equality matrix

`python -m benchmarks.equality_matrix --parallel 2` ran 600 steps for 2, 3, 5 and 8 nodes, five strategies
and both targets, with families and 1 to 3 threads rotating. All 40 cases equalled the reference in every
digest and in the exported bytes. That run preceded the change of the fixed-point scale to 2^30; the five
cases in `tests/end_to_end/test_equality.py` cover each value of each axis on every run of the tests.

The cases took 23 to 363 s each on four shared cores, far more than their arithmetic: on six cores a step
of the tiny Llama took 18 ms in the reference and 48 to 123 ms on four data-parallel nodes. A worker's
profile had no single hot spot; its time went to many small kernel calls, messages and thread hand-offs.
