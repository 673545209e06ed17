# Journal

One entry for each design decision: the problem, the options with their measurements, the failures and the
choice. Entries describe the code when they were written; [docs/](../docs) describes the present.

## Arithmetic and kernels

| Entry | Topic |
|---|---|
| [arithmetic](arithmetic.md) | Rowwise kernels, the gradient norm, random numbers and gradient packing that no plan changes |
| [agreement-with-transformers](agreement-with-transformers.md) | The comparison with Transformers, and why the fixed-point scale is 2^30 |
| [model-families](model-families.md) | The registry, norms that plans cut by heads, and exports for two versions of Transformers |
| [experts](experts.md) | Fixed slots for routed tokens, the balancing loss across stages, and grouped products |
| [gradient-scale](gradient-scale.md) | Scaling large gradients, confirming an overflow, leading padding and skipped steps |
| [narrow-gradients](narrow-gradients.md) | Gradients of 10 bits: int32 sums that may wrap, units from Adam's moments, and the speed of an owner's kernels |
| [matmul](matmul.md) | Matrix products with a fixed order of sums, against the FMA roofline |
| [int8-recipe](int8-recipe.md) | Rotating whole blocks, more bits for first tokens, and what each part does to the gradient |
| [packed-products](packed-products.md) | The int8 kernels against the roofline, and bfloat16 on the same drivers |
| [attention](attention.md) | An order of sums that no cut of tokens or heads changes |
| [integer-attention](integer-attention.md) | Which of attention's products take 8 bits, and why both passes must round alike |
| [bfloat16-path](bfloat16-path.md) | Timing `vdpbf16ps` against FMA before any kernel loads |
| [tiled-loss](tiled-loss.md) | The head and the loss on one tile of logits at a time |
| [thread-pool](thread-pool.md) | The thread pool, the SIMD layer and the compilation cache |
| [preemption](preemption.md) | Kernel threads stalled by I/O threads; the job ring, and yielding between work items |
| [step-ends](step-ends.md) | Embedding rows on demand, the delay of a commit, and the fixed cost of a step |
| [step-time](step-time.md) | Where a step on one machine spends its time, and the changes outside the kernels |

## Planning

| Entry | Topic |
|---|---|
| [strategy-representation](strategy-representation.md) | One representation and one lowering for all kinds of parallelism |
| [layer-search](layer-search.md) | Dynamic programming over operators, shapes, and one simulator of the task policy |
| [search-challenge](search-challenge.md) | Hand-built plans and brute force against the search on 30 new cases, and why it loses 10 |
| [search](search.md) | The first release's search in tiers, and the repair of a plan after a loss |
| [folded-schedules](folded-schedules.md) | Ranking layouts by scheduling a few replicas; short first stages |
| [relays](relays.md) | Weights and gradients through hosts and racks, packed or as bfloat16 |
| [simulator](simulator.md) | The contention model and its calibration |
| [task-policy](task-policy.md) | Routing and task order at run time; slots, token slices and workspaces on separate machines |
| [scheduler](scheduler.md) | The first release's fixed task order; micro-batches in flight and the assignment of owners |
| [link-measurement](link-measurement.md) | Measuring link rates and their CPU cost when nodes join |
| [saturated-uplinks](saturated-uplinks.md) | The window of weights behind a limited uplink |
| [join-speeds](join-speeds.md) | Which measured differences in speed a plan relies on |
| [slow-resources](slow-resources.md) | Probing disks, links and uplinks, and what false alarms cost |
| [copies-across-congested-uplinks](copies-across-congested-uplinks.md) | Why second copies stay in another rack, whatever that costs |
| [stragglers](stragglers.md) | Following each node's speed in the first release: new schedules, reassignment and new plans |

## Storage and fault tolerance

| Entry | Topic |
|---|---|
| [commit-protocol](commit-protocol.md) | Making each step durable on two hosts, and then visible |
| [import-reads](import-reads.md) | Reading each byte of a checkpoint on only one node |
| [chunk-store](chunk-store.md) | How segments are written and verified, and what a byte costs |
| [copies-review](copies-review.md) | What a review of deletions, backups, blame and quarantine found, and automatic verification |
| [counting-copies](counting-copies.md) | Unreadable disks, logs that fail replay, surplus copies, and steps without a copy |
| [node-identity](node-identity.md) | Recognizing another cluster's directory, and one machine behind containers |
| [backup-isolation](backup-isolation.md) | Hung backups, suspended exports, missing backups and their owners |
| [twin-holders](twin-holders.md) | A replica as the second holder, so that one message serves as weights and as log |
| [redo-log](redo-log.md) | Storing gradients between snapshots, against the full state |
| [recovery](recovery.md) | Where a recovery's time goes, quick repairs, and goodput with a fault every minute |
| [integrity](integrity.md) | Checksums without windows, computing each update twice, and finding faulty cores with small slices |
| [transport](transport.md) | The TCP transport, congestion control and zero-copy sends |
| [metadata-integrity](metadata-integrity.md) | Checksums, confirmed reads, and why etcd's own corruption checks cause outages |
| [restored-metadata](restored-metadata.md) | Manifests on the stores, record lineages, and evidence of a rollback |
| [metadata-review](metadata-review.md) | Prepared commits, late and new holders, tokenizer copies, and the start order of etcd members |
| [concurrent-updates](concurrent-updates.md) | Conditional updates, and account ids |
| [history-blocks](history-blocks.md) | Keeping job history within etcd's quota; takeovers with many jobs; the planner's timeout |
| [blame](blame.md) | Telling a job's faults from a node's; quarantine; exceptions in the controller |
| [recomputation](recomputation.md) | One durable, preemptible mechanism for `rebuild` and `verify` |
| [fault-simulator](fault-simulator.md) | Seeded fault schedules on the real state machines |
| [fault-testing](fault-testing.md) | The promises checked on real processes, and the bugs found |
| [bit-flip-campaign](bit-flip-campaign.md) | Random flipped bits and read errors among crashes, and the bugs found |
| [library-review](library-review.md) | The code against etcd, fsspec and Transformers; tests that depended on timing |

## Using and operating

| Entry | Topic |
|---|---|
| [token-files](token-files.md) | Reading token files in place: fingerprints, documents and sample order |
| [token-file-checks](token-file-checks.md) | Edits that keep the modification time, and globs that match more than tokens |
| [sample-schedule](sample-schedule.md) | A sample order that survives new seeds and files, and weighted interleaving |
| [named-sources](named-sources.md) | Sources and phases in the job file: their files, resumes and plans |
| [loss-spikes](loss-spikes.md) | Detecting spikes; steps for rollbacks in spare disk space |
| [eval-and-layer-norms](eval-and-layer-norms.md) | An evaluation as a job of one skipped step; exact norms for each layer |
| [memory](memory.md) | Why the memory prediction was exceeded, RSS over long runs, and the reference's memory |
| [precision](precision.md) | The validation loss in bfloat16 against float32 |
| [command-timings](command-timings.md) | The slowest commands on large inputs, and files as users save them |
| [embedded-cluster](embedded-cluster.md) | Start-up, shutdown and output files of `train` |
| [queue](queue.md) | The fair-share policy against its alternatives; access control |
| [wide-jobs](wide-jobs.md) | Bounding the wait of a wide job under a stream of small ones |
| [archive](archive.md) | Ended jobs without state machines; polling with a long queue; large submissions |
| [installation](installation.md) | `init`, `doctor`, and how the operator's guide was checked |
| [operator-procedures](operator-procedures.md) | etcd's warnings, name constraints, SQLite on NFS, and running the guide |
| [web-page](web-page.md) | A page that stays usable with 1,000 nodes and 100,000 steps |
| [event-log](event-log.md) | A bounded log of events that survives a failover |
| [structure-review](structure-review.md) | A newcomer's reading of the code and the manual; three gaps in the queue |
| [export-publishing](export-publishing.md) | Replacing an export as a whole, and outputs that destroyed inputs |
| [attachments](attachments.md) | Storing tokenizers at submission, and resumes whose sources have changed |
| [loss-masks](loss-masks.md) | Counting unmasked targets, finding the assistant's tokens, and reading published corpora |
| [tokenizer-parity](tokenizer-parity.md) | The same ids in `tokenize`, in Transformers and in exports |
| [inputs-review](inputs-review.md) | An independent check of inputs, resumes and exports; cutting long documents; the tokenizer cache |
| [ignored-input](ignored-input.md) | Keys and options that did nothing, and limits on extreme input |
| [large-corpora](large-corpora.md) | Index reads and job sizes that grew with the corpus instead of a node's share |
| [cpu-placement](cpu-placement.md) | Nodes by socket, threads by core, and the limits of control groups |
| [package-layout](package-layout.md) | Packages by layer, and a job fingerprint that survives new fields |

## Measurements

| Entry | Topic |
|---|---|
| [pytorch-baseline](pytorch-baseline.md) | The search for the fastest PyTorch set-up to compare with |
| [scaling](scaling.md) | What failed on the way to 1,000 nodes |
| [status-latency](status-latency.md) | What blocked the controller's event loop at 1,000 nodes |
| [cluster-efficiency](cluster-efficiency.md) | Committed tokens/s over the machines' stand-alone rates, beside the roofline and PyTorch |
| [int8-quality](int8-quality.md) | Paired training runs in three precisions, under random faults |
| [separate-machines](separate-machines.md) | Runs on clusters of separate machines |
