# `init`, `doctor` and the operator's guide

## Problem

A real controller takes 14 options, and etcd 17 settings with mutual TLS. A mistake in them shows up
only as a cluster that does not start, or as an etcd that anyone may write to.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Installing | `init` connects to the servers; `init` writes files | Files. Labs have their own tools for copying, and files can be reviewed. |
| Configuration | A TOML schema beside the options; environment files | Environment files with `OPTIONS`. etcd reads its settings that way, and a second schema would repeat every option. |
| Authorities | One for the API and one for etcd; one for both | One. It signs only controller hosts, which are exactly etcd's clients and peers. |
| `doctor` and etcd | Ask the controller; ask each member | Each member. When etcd is broken, no controller is active to ask. |
| Pausing all jobs | `pause --all` and `resume --all`; a list in a file | A list. `resume --all` would also resume what users had paused. |

With `Restart=always`, a member whose disk was wiped would start by itself under its old identity. The
unit therefore requires the directory `member`, which only the operator creates.

## How the guide was checked

Its command blocks were extracted and run in order, on six servers made of network, mount and host-name
namespaces on one bridge. Each had its own `/etc`, `/opt` and `/var/lib`, installed the built wheels,
and ran the services as the account `soapstone`. A job ran through the disk replacement, the etcd
replacement, the upgrade and the certificate renewal; the digests of its 247 steps equalled the reference's.

Not real in that run: `ssh` and `systemctl` were small scripts that entered the namespaces and ran the
units' commands, the Debian packages were installed already, the new disk was an emptied directory, and
the upgrade installed the same release again. The units pass `systemd-analyze verify`, but have not run
under systemd. `tests/operations/test_site.py` repeats the installation and a wiped server on loopback.

The run showed that `doctor` reports no problem while a new node has not joined yet, because it cannot
know of that node. The guide now says to compare `nodes` with the list of servers.

## The later procedures

The rewritten guide's blocks were extracted and run again at 5ddffd71, on eight minimal Debian 12 systems from `debootstrap`, in namespaces on one bridge. This time `ssh`, `apt-get`
and `supervisor` were real. Packages and wheels came from local copies, each node's disk was a `tmpfs` of 800 MB, and `node.env` got the `--host` that containers need and a memory limit.

| Procedure | Result |
|---|---|
| Installation without systemd, and a first job | Every check of `doctor` was ok, and the job finished. A node on one core compiled for about two minutes. |
| Adding a node | It joined, and became a witness. A first attempt had filled the test's own file system, and was undone. |
| A full disk | After a file had filled one node's disk, the job committed again in 0.7 s. `doctor` named the disk, and the other four commands took the stored bytes from 132 to 38 MiB. |
| A slow job | With six busy loops on one node's core, `status` named that node at the next step: "computes at 11% of its planned speed". The job left it after 13 steps, and `drain` worked. |

One job ran through the last two, and its 580 digests equal the reference's. No command of the guide had to change. The units have still not run under systemd.

The six reproduction scripts for the recipes' and the operations' bugs pass too. Two needed a correction: a corpus of zeros is now refused, and retired nodes need `remove-node`.

## Details at 095310ed

### The checks of `doctor`

| Check | Error | Warning |
|---|---|---|
| `etcd` | A member is silent, has no leader or an alarm, is of another cluster, or differs from the others | 70% of the quota is used; fewer than 3 members; no endpoints given |
| `controllers` | One is silent, has an invalid certificate or does not reach etcd; not exactly one is active | No standby; a certificate expires within 30 days |
| `versions` | A controller's protocol, storage or arithmetic version differs from the command's | |
| `metadata` | A corrupt etcd member or a lost value | A value was corrected; etcd's own check failed; nodes store an unknown job |
| `witnesses` | Too few witnesses answer, so requests get status 503; a replica is of another history | A witness is absent, lags or cannot write |
| `nodes` | A node has a failing disk, repeated faults or another cluster's directory; fewer than two healthy hosts | A node is disconnected or refused for its version, and is not drained |
| `ports` | This machine cannot reach a channel or store port. Links between nodes are not probed. | |
| `disks` | | A store has less than 10% free, or has set files aside |
| `backups` | | The S3 `backup_url` of an unfinished job has no lifecycle rule, or this machine cannot read its rules |
| `replication` | A committed or kept step has fewer than two copies | A backup fails |
