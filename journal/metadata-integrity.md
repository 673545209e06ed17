# One corrupt byte in the metadata

## Problem

One changed byte of a job's name in one etcd member's database turned a finished job into one paused at an
early step, and then deleted its kept steps. The same change in a blob left no controller active.

Raft replicates a transaction, not its result. Each member compares the conditions with its own database.
So after one wrong byte a member takes the other branch of every commit, and its keys drift away from the
others'. **Its answers then have valid checksums**: an old pulse, an absent record, a history without the
last rows. A checksum finds the first cause, and none of these consequences.

## What etcd offers

Tried on three members of etcd 3.4.23, with one byte flipped in the first.

| Check | Result | Used |
|---|---|---|
| `--experimental-initial-corrupt-check` | Before the first Raft snapshot it passed within 1 ms. With `--snapshot-count=5`, each **intact** member that was restarted exited with status 1, because one peer's hash differed. After two restarts only the corrupt member ran. | No |
| `--experimental-corrupt-check-time` | Raises the alarm `CORRUPT`, without a member id. All members then refuse every write. | Every 10 minutes. The controller disarms the alarm, and `doctor` reports it. |
| `HashKV` | The JSON gateway has no route to it. `/maintenance/hash` ignores the revision, and its hash changed without a write to any key. | No |

I had expected to turn on both flags and be done. Either one alone makes a corrupt byte an outage.

## Options for reads

| Option | Finds a wrong value | A wrong key | A member that skipped writes | Cost |
|---|---|---|---|---|
| Checksums, and the next member after a failure | Yes | Only if the read includes the new key | Only after reading the first cause | None |
| Conditions on revisions instead of values | With checksums | No | Prevents most, but the revision is stored too | Changes the store's contract |
| Compare whole databases before using a member | Yes | Yes | Until the next comparison | Proportional to up to 8 GiB, in each failover |
| **A second member confirms each read** | Yes | Yes | Yes | One more request |

Only the last was built. The second read is a plain one, which needs no fsync. If a write came between the
two, the first member is asked again at the second's revision. Asking the second at the first's revision
would be one request fewer, but a member that is stuck at an old revision agrees with everyone about the past.

A commit that succeeds is not confirmed: its conditions came from confirmed reads. One that fails is, because
the other two may have applied it. If no second member answers, the checksum alone decides; refusing would
turn a controller's partial partition into an outage.

A scrub compares all keys page by page, in 5% of the time. It names the member for `doctor`, and lets a
controller know which of two members to believe once the third is down.

## Without a second member

SQLite has none, and three members that were restored from one snapshot share its faults.

| Option | Why not, or why |
|---|---|
| Stop with a message | One history row would stop every job |
| Treat the value as absent | The fallback. It loses a queued job or 100 history rows. |
| Store each value twice | Doubles each commit's bytes, and both copies are on the same page |
| **Correct one byte** | Adler-32 is a sum and a weighted sum, whose quotient is the position. XXH3 verifies the result. 17 bytes a value, with both. |

SQLite stores each key twice, in the table and in its index. `PRAGMA integrity_check` at the start finds a
difference, and the checksum says which key is right.

Of 6,000 single bit flips at random offsets of a finished job's 68 KiB file, 5,934 changed nothing that was read,
and none gave a wrong value. Two lost one history row, at first silently; the index now names it. The other 64 hit
SQLite's own structure, and the file was refused. Without the file, the job returns from the stores.

## Cost

`python -m benchmarks.metadata_store`, medians of 500 calls in ms. Three alternating runs on four cores of a
busy machine, which the three members shared.

| | Before | After |
|---|---|---|
| etcd commit | 4.50, 4.95, 3.21 | 4.64, 4.28, 2.52 |
| etcd read | 3.93, 4.40, 2.71 | 7.10, 6.80, 4.00 |
| SQLite commit | 0.49, 0.48, 0.37 | 0.60, 0.45, 0.38 |
| SQLite read | 0.021, 0.019, 0.017 | 0.051, 0.043, 0.038 |

Migrating the history of a million steps took 14.6, 14.6 and 13.7 s. Accepting values without a checksum
instead would have made a corrupt checksum indistinguishable from an old value.

## Clones

A copied controller directory caused 70 takeovers in 40 s, because each controller took the other's term for
its own. Reading the code showed worse: two clones that began a term at once wrote equal values, and both won.
A term now has a random token of its process. The name also includes the inode and change time of the `name`
file, so a copy does not even take over once.

## Details at 095310ed

### Corruption

Every value has a checksum over its key and its content.

| Fault | Reaction | `doctor` |
|---|---|---|
| One etcd member has a wrong value or key, or has skipped writes | A second member confirms each read and each conditional write, so a controller must reach two. Controllers compare all keys in the background. The member is not used until it is replaced. | An error that names the member and a key |
| etcd's own check, every 10 minutes, raises its `CORRUPT` alarm | The alarm stops all members, so a controller with three or more endpoints disarms it. | The same error, or else a warning |
| One wrong byte of a value in SQLite or on all members, or of a key in SQLite | It is corrected. | A warning with the key, until the controller restarts |
| More than that | The controller restores the metadata from a witness. | An error with the key, until the controller restarts |
| The structure of the SQLite file is corrupt | The controller does not start, and changes nothing. Move the file away; it then counts as lost metadata. | |

`doctor` has the active controller compare the members again, and waits up to 10 s for that. For a larger database it
reports what any controller has found, and the age of the last complete comparison.

If only two members run, and they differ without a checksum or an earlier comparison to show which is wrong, reads of
that key fail until the third returns.

Do not give etcd `--experimental-initial-corrupt-check`. While a corrupt member runs, it stops every intact one that restarts.

### An etcd member with an old disk

Such a member has forgotten writes that it acknowledged. Together with a member that was down, it could elect a leader
that lacks them. `local` prevents this: the member with the oldest log starts after the other two have a leader.
The units of `init` do the same: members that find no leader compare their logs, and start in that order.

A majority without a leader waits 60 s for the other members, which may be dead. If the only current member is later than that, the result is
a rollback, and that member must be replaced.
So replace a member instead of restoring its disk.
