# etcd's warnings, name constraints, SQLite on NFS, and running the guide

## 21,615 warnings in 25 minutes

etcd 3.4 logged `ignoring common name in gRPC-gateway proxy request`, although `init`'s certificates have no common name. So the
certificates were not the cause. The trigger is the header `Accept: */*`, which `requests` adds by default. 201 requests with it caused
201 warnings, and without it none.

## Name constraints

| Permitted addresses | |
|---|---|
| Exactly the controllers' | Each added controller would need a new authority in every browser |
| The private ranges | The key could sign for a whole intranet |
| The controllers' /24 networks | Chosen. Anything else is refused, with the remedy `--new-authority`. |

A type of name without a permitted subtree is unconstrained, so a site without `--dns-name` permits the reserved domain `invalid`.

## SQLite

WAL mode keeps its index in a shared memory map. A rollback journal avoids that, with more fsyncs for every step. Exclusive locking
keeps the log and moves the index to the heap, but shuts out other readers. It is used unless the file system is on a list of local
ones, because a list of network file systems would miss some. The test fakes the mount table; no real NFS server was used.

## `doctor`

One controller is a choice that `init` offers, so it is no longer a warning. The new `speeds` check would have brought the endless
`wait_for_cluster` back, since a slow node may stay slow for weeks. That function ignores it.

## Running the guide

`python -m benchmarks.operator_procedures` takes the shell blocks from the guide, so it cannot drift from the text. Shell functions
replace `ssh` and `systemctl`, and start the services with the guide's own `run_service`. File ownership, package installation,
real systemd and the upgrade from the first release are not covered.

In one run, a job trained through the installation with one controller and seven procedures, which took 7 to 28 s each,
including 20 further steps. All of its 605 steps had the reference's digests.
