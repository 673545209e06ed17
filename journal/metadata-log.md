# One log instead of merging restored metadata

## The problem

After a restore of etcd, the controller used to rebuild what the snapshot lacked from partial copies on the nodes: manifests,
prepared commits, row logs, a registry, deletion lists and tokenizer blocks. Each kind had its own replication, acknowledgement and
merge. Of the 490 entries in [bugs/](bugs/README.md), 104 concern restores, and so do 20 of the 47 that name a regression: 34 come from
forked histories, 31 from partial copies, 21 from merges, and 18 from detection or waiting. Patching had stopped converging.

The root is that a wait could end by a timeout or a drain, after which jobs trained on. Two acknowledged histories then existed
under one job id, and no merge of them is right.

| Option | Result |
|---|---|
| Patch the merges | They must choose between two acknowledged histories. |
| Witnesses for each job | Accounts and the list of jobs need a cluster-wide set anyway. Rows, tokenizers and deletions keep their own replication. |
| A new cluster that imports the jobs | Every restore changes all ids, and the import faces the same stale copies. |
| Raft among the nodes, without etcd | It needs majorities: three of five for each write, and a lost rack of two stops it. etcd's ordering lets two suffice. |
| Replicate the whole store below the job logic (chosen) | A restore copies one replica back. Job logic knows nothing of it. |

## The rules

1. Every transaction advances the key `position`, and is conditional on it.
2. Nothing is acknowledged, shown or deleted before etcd and then two witnesses have it.
3. A takeover fences two witnesses with a new epoch. The highest position wins as a whole.
4. With evidence of a rollback, all witnesses but one must answer.
5. Old and new witness sets overlap until one transaction is released.
6. An override begins a timeline, with [new job ids](sealed-jobs.md).

A breadth-first model of these rules, with up to five hosts or three restores, held in 2,350,310 states, and gave a counterexample for
each of 14 removed parts. It also showed the three limits in [the promises](../docs/promises.md). The model is not in the repository:
the simulator checks the same invariants on the real code, and a model would drift from it.

## What the code changed in the design

**A log may have no witness, or one.** The model began with a full set. A new cluster has no nodes, and `train` submits before they
have started. Treating the first start as a special case needed a second protocol. Now the set starts empty and grows by ordinary
changes, a set of n needs min(2, n) copies, and a restore needs max(1, n - 1) answers.
With these rules, shrinking sets and an override with one host, the model held in 2,621,447 states of 14 cases, and each removed part
still gave a counterexample. It has no empty set, no provisional log and no second witness on a host. Only tests of the code cover those.

**A new cluster is provisional.** An empty store with a new controller directory looks the same as lost metadata, until an old node
connects. So the controller waits a second, and a later replica still replaces a log that has no replicated job. At first any job ended
that state. One submission before the nodes had started then made the whole earlier cluster foreign. An independent check
then lost a cluster whose first nodes to return were no witnesses, and one with accounts but no job. So log ids now sort by age, each node
remembers the one that it first joined, and a provisional log waits for any older one.

**Each state names the last released position.** The controller's directory was only evidence that something was rolled back. With
that position it is a lower bound: a restore waits while all replicas that have answered are below it. That closes the three limits
whenever the directory of the controller that takes over has seen the lost release. It also tells a lost release from a write that was merely in flight.

**Epochs are random, and start from the clock.** With a counter, two controllers on either side of an unnoticed rollback can use one
position for different transactions, and a witness would append to the wrong history. The clock only makes a later term outrank an
unknown earlier one. No rule depends on it.

**etcd's cluster id is stored with the position,** and not in the controller's directory. A new controller then sees a restore too, and a
standby does not report one that another has handled.

**`drain` bypasses the log while that is blocked.** It is a command, so it would wait for the release that it is meant to allow. The
controller retires the absent witnesses first, and answers 503, and the client's repetition is then an ordinary command.

**A former witness keeps its replica.** Deleting it looked harmless. But an old snapshot names the old set, and only those replicas
point to their successors. Empty ones would count as retired, and the snapshot would be served.

**Selection was the part with bugs,** because the model leaves it open. The simulator found that draining one of three hosts while another
was absent chose a set with one live member. And after a power loss, the three slower witnesses were each replaced by a whole copy.
With two hosts, the death of one node stopped the cluster, so each host now has two witnesses and quorums count hosts. Keeping absent
witnesses seemed free in a cluster of under five hosts, but two that had died long apart made the next restore need an override. They now
leave while three hosts are present.

Later changes made the log [live under partial faults](witness-liveness.md), and added a [wait at a cold start](bugs/stale-witnesses-answer-first.md).

## Catching up

Only two witnesses must have a transaction, so a new controller finds the others behind, and has nothing in memory.

| Option | Result |
|---|---|
| A whole copy each time | A failover would copy every archived job before it could release. |
| Witnesses keep their last transactions | The last one may be only in etcd. Nodes need a second table and a retention rule. |
| etcd keeps the last transactions | It doubles each write. |
| etcd keeps the changed keys of the last 1,024 transactions (chosen) | One small put each. A catch-up reads those keys' current values, and is one message. |

A whole copy reads its pages between transactions, on the log's own thread, and sends both in one stream. Every message thus leaves a
replica at exactly one position, and an interrupted copy continues by the same catch-up. Reading pages concurrently would spare
commits some latency during a copy, but needs a replay and a second kind of consistency. A restore writes only the differences, so
an interrupted one starts again at the cost of reads.

Nodes keep a session with every controller, standbys too. Discovering the one that takes over would add its polling to each failover,
and controllers that wait for a migration would split the nodes among them.

## Cost

Transactions are serial, so they are batched, small ones first. One batch is in flight at a time. Writing the next to etcd during
the witnesses' fsync was not built: it could hide only the shorter of the two, and reads would have to wait for a moving target.

`benchmarks/concurrent_commits.py` runs 40 jobs on emulated nodes with real replicas, and three etcd members. For the third release, the
emulated nodes fsynced each `PrepareCommit`. These are three alternating runs on an idle 32-core AMD EPYC virtual machine:

| | Third release | The log |
|---|---|---|
| Steps of 0 s: commits a second | 165, 152, 175 | 413, 384, 454 |
| Their 99th percentile, ms | 331, 338, 331 | 164, 196, 159 |
| Steps of 1 s (39 commits a second): 99th percentile, ms | 67, 90, 158 | 49, 38, 38 |

The whole of `benchmarks/ended_jobs.py` did not end within a limit of 420 s for either version. So the archive of 50,000 jobs (300,000 keys, 143 MiB, no
chunks) was built on SQLite and copied into etcd, and only that benchmark's failover ran, with one running job. These are three failovers of one
cluster for each version, on four cores of a shared Zen 5. About 5 s of each detect the failure.

| | Third release | The log |
|---|---|---|
| Listings after a failover, s | 5.7, 5.6, 5.1 | 5.5, 5.0, 5.6 |
| A commit after it, s | 5.9, 5.7, 5.2 | 5.7, 5.2, 5.7 |
| The first start on that archive, s | 7 | 57 |

The first start is the cost of an upgrade: no write is released until the first witnesses have their copies. At first, each of four witnesses
read its own pages of 256 keys, and on two cores they had about 100 MB each after six minutes. Copies now share pages of up to 1,024 keys. The
two changes were not measured apart.

The replacement is larger than its estimate of 1,500 lines: about 2,500, with the node's side. With the migration and sealed jobs, the source
became 1,770 lines shorter, against a target of 2,500.

## Details at 095310ed

### Which nodes are witnesses

The controller chooses them by itself, on different hosts and spread evenly over racks. `doctor` lists them.

| Event | Reaction |
|---|---|
| A witness is absent or cannot write for 5 s, or two are at once | Another host replaces it. Without one, it leaves if three others remain. |
| A witness returns with an empty or corrupt disk | It counts as another node, and gets a new copy. |
| A witness is drained or quarantined | It is replaced, or leaves if two others remain. `drain --wait` waits for that. |

A new witness gets its copy first, and two of the old witnesses must store the change. So if all but one are lost at once, new hosts
take over only after a `drain` of the lost ones. That mostly concerns clusters of two or three hosts.

If only two hosts are present, two nodes of each are used, and count as one witness. A cluster with one host has one witness.

A new cluster has no witness until a node joins. A controller with empty metadata and a new
directory takes its cluster for a new one. Until a witness has stored a job, any node of an earlier cluster with the same secret ends that
assumption. Requests then get status 503 until the earlier metadata has replaced everything, also the commands that were given meanwhile.

Once new nodes have stored a job, there are two clusters. The new one refuses the earlier nodes as another cluster's, and changes none of
their files. To get the earlier jobs back, connect those nodes to a controller with empty metadata and a new directory.
