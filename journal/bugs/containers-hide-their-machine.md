# Containers with their own boot id counted as separate hosts

**Found by.** Known from the documents (K25).

**How it showed.** On 61a24c2, two nodes in namespaces with a file mounted over the boot id, as LXC does, joined as two hosts.
A job finished with `copy_count=2` on one machine.

**Cause.** The default host is the kernel's boot id. LXC and systemd-nspawn mount a file over it, and gVisor emulates it.

**Fix.** Nothing in such a container names the machine, so a node there refuses to start without `--host`. It recognizes a
boot id on another file system than its directory, and gVisor's constant build date in `/proc/version`. gVisor itself was
not run.

**Rejected.** Counting all such nodes as one host: a node outside a container on that machine would still get the second copy.

**Cost.** Operators of such nodes must pass `--host` when they upgrade.

**Tests.** The last two of `tests/node/test_disk_changes.py`.
