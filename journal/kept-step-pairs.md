# Kept steps on other pairs of hosts

## The problem

Owners hold each other's chunks in pairs, which minimizes the number of host pairs whose loss destroys a chunk of the committed step. But a kept step is
just a committed step that is not deleted, so it had the same pairs. On six nodes with five kept steps, two emptied disks destroyed all of them
at once, and `rebuild` began at step 0. It did so even beside complete backups.

## Options

These were compared by argument; only the last was built.

| Option | Why not |
|---|---|
| Change the partners for a step that will be kept | The redo log's chains need stable holders, and workers would reconnect |
| A third copy of the newest kept step | The simplest, and it works on three hosts. But it takes 12 more bytes a parameter that no plan or quota counts. |
| Every kept step avoids the committed step's pairs | All kept steps then share the other pairs. Avoiding both needs three pairings, and two racks of two hosts have only two. Each new plan would move steps again. |
| **The newest kept step avoids the pairs of the kept step before it**, or of the committed step if there is none | |

If no pair holds a chunk of both steps alone, any two lost hosts leave one of them complete. A new kept step arrives on the running pairs, so only every second one
moves, and only one of its two copies: 12 bytes a parameter for two kept steps. The price is that a rebuild may have to start from the second newest.

No new transfer was needed. `Repair` adds a third copy, as it does for a second rack, and `Trimming` verifies two and deletes the other. A fault at any moment leaves
two or three copies. Trimming only had to learn which pair to prefer.

If racks leave no other pair, a shard [keeps a third copy](bugs/one-host-rack-shares-pairs.md).

## Balance

Sending each shard to the least loaded node gives some nodes two shares and others none, because both holders of one pair can receive. So one holder of each shard
receives the shard before it, and trimming drops the more loaded of the first two holders. That is a rotation, and `test_holder_pairs.py` finds equal shares on 4 to 1,000 nodes.
Planning and trimming for 1,000 nodes, with the test's own checks, take 0.3 to 0.4 s on a busy Zen 5 core.

**What failed.** At first a move reserved one step of disk, like a rack copy. On disks with room for 1.6 states one target refused, its shard went
to another node, and that node ended with all of the step. Shares also differ for an odd number of owners. A move now leaves three steps free, the same rule
as for an optional kept step. On a tighter disk, training comes first, and the step stays on its pairs.

`train` and `local` move kept steps too, although their nodes share a disk. The controller cannot tell them from hosts that join over loopback.

## Rebuilding from a backup

Workers could already start from a backup, as a resumed job does. The rebuild gives them the job with that `initial_state` and the backup's step.

- The controller lists the backup directory. Deriving the steps from `backup_every` would be wrong after an update.
- It compares the backup's digest and gradient exponent with the history before it starts. The directory may hold another history's step, from which two recomputations
  would agree with each other, and so declare a correct step wrong.
- A backup that then fails to load ends the rebuild with that error. Falling back silently could turn a short outage of a bucket into weeks of
  recomputation.
- A backup of the lost step itself is not used, since workers store only steps that they have computed. It is a complete model anyway.

## A paused step in one rack

A rack copy used to leave room for the job's next step, so a rack with room for 1.2 states got no copy of a job that might never run again. It now takes that space.
Nothing new evicts it: before a run, holders without room for a step already pass on the chunks that the run does not need there. The space of other jobs' running
steps stays reserved, because they cannot evict it.
