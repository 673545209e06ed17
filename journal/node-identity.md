# Which cluster and which machine a node belongs to

## The cluster

A job id is a hash of its idempotency key, so two clusters that both ran `run-1` have the same id, steps and
generations. A node that moved between them failed the running job, and its kept step was then replicated in
place of the real one.

| Identity in the node's directory | Lost metadata | Rotated secret |
|---|---|---|
| A random id from the metadata | Every disk is foreign | Works |
| A hash of the secret | Works | Every disk is foreign |
| Both; either suffices (chosen) | Works | Works |

That leaves directories of the first release, which have no identity, and clusters that share a secret. So a fence
also carries the job's fingerprint, and a store renames a different job out of the way before it answers. A job
without a commit still fails instead, because the stored job may be all that is left of lost metadata.

The first version made a foreign node exit. That broke another reproduction, which starts a node on the read-only
directory of a `train`, and it hid the cause in the log of a unit that restarts. The node now joins without its
store, and `nodes` and `doctor` show why. The node, not the controller, drops the messages, so no later
message type can reach the directory by oversight.

## The machine

The default host was the host name plus `/etc/machine-id`. Containers have their own of both.

| Source | Equal in one machine's containers | Differs between clones of an image | Differs between clones of a memory snapshot |
|---|---|---|---|
| Machine id | No | Often not | No |
| Host name | No | Usually | Usually |
| Boot id | Yes, except where the runtime replaces it | Yes | No |
| DMI product UUID | Yes, but only root reads it, and Firecracker has none | Yes | Depends on the hypervisor |

No source fills a row. The host is the boot id, plus the host name if the process is in the initial UTS
namespace, where that name is the machine's. A container cannot learn that name, so the controller gives it the
host of a node with the same boot id. Containers in clones of a snapshot then count as one host, which pauses
the job until `--host` is given. That is the safe error.

Checked with `unshare -u` on one machine, and with substituted boot ids. The clones were not tested on real
virtual machines.
