# Journal

One entry for each design decision: the problem, the options with their measurements, the failures and the
choice. Entries describe the code when they were written; [docs/](../docs) describes the present.

## Arithmetic and kernels

| Entry | Topic |
|---|---|
| [arithmetic](arithmetic.md) | Rowwise kernels, the gradient norm, random numbers and gradient packing that no plan changes |
| [agreement-with-transformers](agreement-with-transformers.md) | The comparison with Transformers, and why the fixed-point scale is 2^30 |
| [model-families](model-families.md) | The registry, norms that plans cut by heads, and exports for two versions of Transformers |
| [gradient-scale](gradient-scale.md) | Scaling large gradients, confirming an overflow, leading padding and skipped steps |
| [matmul](matmul.md) | Matrix products with a fixed order of sums, against the FMA roofline |
| [attention](attention.md) | An order of sums that no cut of tokens or heads changes |
| [int8-attention](int8-attention.md) | Four backward products in int8 with scales that no cut changes, and bfloat16 operands |
| [experts](experts.md) | Experts as one sum tree, slots that hold any routing, the balancing loss, and their checks |
| [grouped-products](grouped-products.md) | The experts' kernels in all three precisions, for small and uneven experts |
| [tiled-loss](tiled-loss.md) | The head and the loss on one tile of logits at a time |
| [totals-and-masks](totals-and-masks.md) | Sums that operators declare, the divisor of a masked loss, a step without targets, and norms by layer |
| [document-attention](document-attention.md) | Concatenated documents that do not attend to each other, and finding their ends |
| [encodings](encodings.md) | The job's precision, and the encodings of tensors, buffers and transfers |
| [int8-arithmetic](int8-arithmetic.md) | Which values are quantized, first tokens, bfloat16 activations and prepared weights |
| [int8-kernels](int8-kernels.md) | Quantizers, the int8 tile on each instruction set, and its time against the roofline |
| [int8-gradients](int8-gradients.md) | A grid from the second moment, and saturation instead of repeated steps |
| [checked-grids](checked-grids.md) | A grid from the step's real gradient, and repeating a step that it does not fit |
| [large-attention-scores](large-attention-scores.md) | Float32 for the layers whose scores need it, and when a job stops instead |
| [rounding-probe](rounding-probe.md) | Computing a first step again with other roundings, and why single matrices have no limit |
| [few-rows](few-rows.md) | The experts' kernels when each expert has few rows |
| [thread-pool](thread-pool.md) | The thread pool, the SIMD layer and the compilation cache |
| [preemption](preemption.md) | Kernel threads stalled by I/O threads; the job ring, and yielding between work items |
| [commit-phases](commit-phases.md) | Where a commit's time goes on nodes of 16 cores; the replay overlaps the writes |
| [final-timings](final-timings.md) | The main job against earlier releases and PyTorch, with every run |
| [many-threads](many-threads.md) | The roofline of 32 cores; concurrent commit streams, and one launch for many chunks |
| [step-roofline](step-roofline.md) | int8 against PyTorch on 32 cores, every second of a step, and why the kernels miss their remaining targets |
| [step-time](step-time.md) | Where a step on one machine spends its time, and the changes outside the kernels |

## Planning

| Entry | Topic |
|---|---|
| [fused-checksums](fused-checksums.md) | Checksums that kernels compute from their caches, claims that lapse, and what all checks cost |
| [checksum-instructions](checksum-instructions.md) | Activation checksums as the last pass of lowering, and resetting a check |
| [owned-state](owned-state.md) | Owned chunks that outlive an engine, within the same memory |
| [task-policy](task-policy.md) | The first interface between task policies, the executor and the simulator |
| [routing](routing.md) | Slots, priorities, lanes and routing at run time, which replaced stored orders |
| [token-slices](token-slices.md) | Tasks in slices of rows, to shorten a pipeline's fill and drain |
| [gradient-frames](gradient-frames.md) | Sharing the memory of sliced input gradients, and joint pieces of weight gradients |
| [layer-pipelines](layer-pipelines.md) | Pipelines of whole layers with a wide head, and why cutting experts does not pay |
| [large-sparse-plans](large-sparse-plans.md) | Qwen3-30B-A3B on 480 small machines: scarce slots, slices of experts, and the first stage |
| [staggering](staggering.md) | Moving work between stages: overlapping groups, and what else was ranked |
| [strategy-representation](strategy-representation.md) | One representation and one lowering for all kinds of parallelism |
| [search](search.md) | Dynamic programming, enumeration and a random walk, and what each adds |
| [search-challenge](search-challenge.md) | Hand plans that beat the search, a faster estimator, the descent over shapes and the shared head |
| [slots](slots.md) | Slots, lanes and the order between a node's stages; simulating a sample of the replicas |
| [search-time](search-time.md) | Faster lowering and sizing, plans for scarce memory, the bias of sampled steps, and why some targets stay missed |
| [first-start](first-start.md) | From a submission to the first task: a provisional sizing, a preliminary plan, and what a shorter search costs |
| [first-search](first-search.md) | The tiers of the earlier search, near-ties, and the repair of a plan after a loss |
| [folded-schedules](folded-schedules.md) | Ranking layouts by scheduling a few replicas; short first stages |
| [relays](relays.md) | Weights and gradients through hosts and racks, packed or as bfloat16 |
| [step-ends](step-ends.md) | Embedding rows on demand, commits that yield, the packed log, and why there are no twin owners |
| [weight-deltas](weight-deltas.md) | Weights as packed differences from the previous step |
| [low-rank-gradients](low-rank-gradients.md) | An expert's gradient as factors and an exact residual |
| [exchange-messages](exchange-messages.md) | The convoy in the gradient exchange, fair buffers, and several chunks a message |
| [packed-activations](packed-activations.md) | A lossless code for activations, and what a byte and a hop cost |
| [model-at-scale](model-at-scale.md) | Why steps on hundreds of machines were predicted too slow, and correcting a running job's prediction |
| [simulator](simulator.md) | The contention model and its calibration |
| [scheduler](scheduler.md) | The task order, micro-batches in flight and the assignment of owners |
| [link-measurement](link-measurement.md) | Measuring link rates and their CPU cost when nodes join |
| [saturated-uplinks](saturated-uplinks.md) | The window of weights behind a limited uplink |
| [join-speeds](join-speeds.md) | Which measured differences in speed a plan relies on |
| [slow-links](slow-links.md) | Telling which node's link is slow, from the rate at which payloads arrive |
| [stragglers](stragglers.md) | Following each node's speed: new schedules, reassignment and new plans |
| [slow-parts](slow-parts.md) | One rule that leaves out a node whichever of its parts delays the steps |
| [memory-terms](memory-terms.md) | The causes behind the slack in the memory prediction, and a sweep that checks it |
| [planner-rules](planner-rules.md) | Each rule and threshold of the search, the simulator and the reactions to stragglers |

## Storage and fault tolerance

| Entry | Topic |
|---|---|
| [commit-protocol](commit-protocol.md) | Making each step durable on two hosts, and then visible |
| [adoption](adoption.md) | Failovers, updates and SIGTERM that discard no step; nodes that keep disconnecting; when a job grows |
| [handovers](handovers.md) | When a node is still needed, and checking each deletion when it is applied |
| [disk-account](disk-account.md) | One account of each disk, and why no step yields to another job |
| [failed-links](failed-links.md) | Probing the links between nodes, and leaving out one side at once |
| [witness-liveness](witness-liveness.md) | Witness sets that can always release, and when a controller gives up its term |
| [written-backups](written-backups.md) | The record of a job's backups, and falling back to an older one |
| [import-reads](import-reads.md) | Reading each byte of a checkpoint on only one node |
| [chunk-store](chunk-store.md) | How segments are written and verified, and what a byte costs |
| [copies-review](copies-review.md) | What a review of deletions, backups, blame and quarantine found, and automatic verification |
| [counting-copies](counting-copies.md) | Unreadable disks, logs that fail replay, surplus copies, and steps without a copy |
| [kept-step-pairs](kept-step-pairs.md) | Kept steps on other pairs of hosts, and rebuilding from a backup |
| [node-identity](node-identity.md) | Recognizing another cluster's directory, and one machine behind containers |
| [parallel-backups](parallel-backups.md) | Many writers of one backup, in the same format |
| [backup-isolation](backup-isolation.md) | Hung backups, suspended exports, missing backups and their owners |
| [redo-log](redo-log.md) | Storing gradients between snapshots, against the full state |
| [second-copies](second-copies.md) | Fewer bytes for the second holder: packed gradients and derived snapshots |
| [kept-work](kept-work.md) | Finishing a step on the survivors: what is kept, how it is proved, and when the workers switch |
| [churn-profile](churn-profile.md) | Where the time goes under frequent losses and short jobs, the limits, and the change to one stage |
| [recovery](recovery.md) | Where a recovery's time goes, quick repairs, and goodput with a fault every minute |
| [large-recoveries](large-recoveries.md) | Repairs instead of searches, rebalanced stages, and returning nodes |
| [integrity](integrity.md) | Checksums without windows, computing each update twice, and finding faulty cores with small slices |
| [transport](transport.md) | The TCP transport, congestion control and zero-copy sends |
| [encryption](encryption.md) | AES-GCM on every connection, against TLS; bounding the ciphertext in memory |
| [object-store-failures](object-store-failures.md) | Retries, expiring credentials, resumed uploads, and credentials in shared files |
| [metadata-integrity](metadata-integrity.md) | Checksums, confirmed reads, and why etcd's own corruption checks cause outages |
| [restored-metadata](restored-metadata.md) | Manifests on the stores, record lineages, and evidence of a rollback (replaced by the log) |
| [metadata-log](metadata-log.md) | One log on witnesses instead of merging restored metadata; catching up; its cost |
| [sealed-jobs](sealed-jobs.md) | Timelines in job ids, successors, exports of lost steps, and the migration to one history |
| [witness-replica](witness-replica.md) | A node's SQLite replica: unfinished copies, corruption, and the reserve for a full disk |
| [metadata-review](metadata-review.md) | Prepared commits, late and new holders, tokenizer copies, and the start order of etcd members |
| [concurrent-updates](concurrent-updates.md) | Conditional updates, and account ids |
| [history-blocks](history-blocks.md) | Keeping job history within etcd's quota; takeovers with many jobs; the planner's timeout |
| [blame](blame.md) | Telling a job's faults from a node's; quarantine; exceptions in the controller |
| [recomputation](recomputation.md) | One durable, preemptible mechanism for `rebuild` and `verify` |
| [lab-load](lab-load.md) | A lab's whole load on 480 nodes, and what saturates the controller |
| [long-jobs](long-jobs.md) | Time and memory over 50,000 steps |
| [fault-simulator](fault-simulator.md) | Seeded fault schedules on the real state machines |
| [log-simulation](log-simulation.md) | The metadata log in the simulator: what it found that the model had not, and mutants that random faults missed |
| [fault-testing](fault-testing.md) | The promises checked on real processes, and the bugs found |
| [kept-work-review](kept-work-review.md) | An independent check of kept work, adoption and parallel backups, and of changed fault tests |
| [final-review](final-review.md) | The independent check of the fourth release: promises, changed code and tests, and campaigns |
| [changed-tests-review](changed-tests-review.md) | Whether the tests that changed after the fourth release are as strict as before |
| [bit-flip-campaign](bit-flip-campaign.md) | Random flipped bits and read errors among crashes, and the bugs found |
| [library-review](library-review.md) | The code against etcd, fsspec and Transformers; tests that depended on timing |
| [store-rules](store-rules.md) | Each rule of a store: the choice of the redo log, placement of copies, and disk faults |

## Using and operating

| Entry | Topic |
|---|---|
| [contradictions](contradictions.md) | How each contradiction of the manual was settled |
| [token-files](token-files.md) | Reading token files in place: fingerprints, documents and sample order |
| [token-file-checks](token-file-checks.md) | Edits that keep the modification time, and globs that match more than tokens |
| [hash-cache](hash-cache.md) | Hashing a corpus once for all users, checksums that add up, and hashes for old jobs |
| [corpus-reads](corpus-reads.md) | One reader for each sample, small verified reads, and sample tables |
| [loss-spikes](loss-spikes.md) | Detecting a spike in the job's record, and which steps a rollback gets |
| [resume-rules](resume-rules.md) | Matching files by hash instead of guessing; kept settings; updates of single keys |
| [sample-schedule](sample-schedule.md) | A sample order that survives new seeds and files, and weighted interleaving |
| [named-sources](named-sources.md) | Sources and phases in the job file: their files, resumes and plans |
| [memory](memory.md) | Why the memory prediction was exceeded, RSS over long runs, and the reference's memory |
| [precision](precision.md) | The validation loss in bfloat16 against float32 |
| [command-timings](command-timings.md) | The slowest commands on large inputs, and files as users save them |
| [http-client](http-client.md) | The client on `requests`: what the library must not do with a token, and its start-up cost |
| [embedded-cluster](embedded-cluster.md) | Start-up, shutdown and output files of `train` |
| [queue](queue.md) | The fair-share policy against its alternatives; access control |
| [queue-leases](queue-leases.md) | Rebuilding that policy on stored leases, a maximum flow and contested jobs; sweeps side by side |
| [installation](installation.md) | `init`, `doctor`, and how the operator's guide was checked |
| [event-log](event-log.md) | A durable record of faults that no commit waits for |
| [web-page](web-page.md) | A page that stays usable with 1,000 nodes and 100,000 steps |
| [structure-review](structure-review.md) | A newcomer's reading of the code and the manual; three gaps in the queue |
| [export-publishing](export-publishing.md) | Replacing an export as a whole, and outputs that destroyed inputs |
| [attachments](attachments.md) | Storing tokenizers at submission, and resumes whose sources have changed |
| [tokenizer-parity](tokenizer-parity.md) | The same ids in `tokenize`, in Transformers and in exports |
| [tokenize-inputs](tokenize-inputs.md) | Parquet, compressed corpora and pipes; shards and resuming |
| [chat-masks](chat-masks.md) | Finding replies in any chat template |
| [inputs-review](inputs-review.md) | An independent check of inputs, resumes and exports; cutting long documents; the tokenizer cache |
| [ignored-input](ignored-input.md) | Keys and options that did nothing, and limits on extreme input |
| [slurm](slurm.md) | `train` on a Slurm allocation: where state lives, saves and signals; cgroup limits; etcd's versions |
| [controller-structure](controller-structure.md) | The controller's layers without import cycles; reading lists of token files when they are needed |
| [package-layout](package-layout.md) | Packages by layer, and a job fingerprint that survives new fields |

## Measurements

| Entry | Topic |
|---|---|
| [pytorch-baseline](pytorch-baseline.md) | The search for the fastest PyTorch set-up to compare with |
| [scaling](scaling.md) | What failed on the way to 1,000 nodes |
| [wide-jobs](wide-jobs.md) | Bounding the wait of a wide job under a stream of small ones |
| [archive](archive.md) | Ended jobs without state machines; polling with a long queue; large submissions |
| [status-latency](status-latency.md) | What blocked the controller's event loop at 1,000 nodes |
| [cluster-efficiency](cluster-efficiency.md) | What each wait was for, the stand-alone rate, and naming the cause of a slow step |
| [placement](placement.md) | Nodes by socket, cache and SMT sibling, and one node of 32 cores |
| [separate-machines](separate-machines.md) | Runs on clusters of separate machines |
| [cluster-runs](cluster-runs.md) | The quality of int8, and the task executor on 32 machines |
| [large-clusters](large-clusters.md) | Efficiency on 16 to 480 nodes, slow nodes, and PyTorch on the same machines |
| [where-time-goes](where-time-goes.md) | The 30B job on 480 machines: its phases, waits and distance from the limit |
| [wait-causes](wait-causes.md) | Why its machines wait between tasks, three remedies, and what limits each efficiency target |
| [targets](targets.md) | Every speed and scale target of the fourth release, with its latest value |
| [fault-results](fault-results.md) | What the fault campaigns injected; recovery times and goodput |
| [scale-results](scale-results.md) | Runs on up to 1,000 nodes, projections for 30B, and what would break at 10,000 |
| [earlier-figures](earlier-figures.md) | Rates of kernels, commands and whole jobs on earlier code |

## Bugs

[bugs/](bugs/README.md) has one entry for each bug that was fixed or attempted after the second release, 61a24c2.

Feature and speed work on top of that release was never released. Commit ec15384 records its tree, and 1102009 restores the tree
of 61a24c2. Its own commits are lost. It had found two bugs that the release has too:
[a late repair replaced the running plan](bugs/late-repair-replaces-plan.md), and bfloat16 gives Pythia-70M a poor gradient, which
is [a limit of that precision](../docs/models.md).
