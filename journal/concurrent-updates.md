# Concurrent updates, and reused user names

## Updates

Of 60 acknowledged pairs of simultaneous `update` commands, 28 lost one: each read the specification and wrote
it back whole. `resume --accept-timestamps` and `user update` did the same.

| Option | Result |
|---|---|
| Send the `--set` strings to the controller | Relative paths and `--accept-timestamps` need the client's files |
| A revision inside `Specification` | Equal specifications would differ, and a program could not write back what it read earlier |
| An `expected` argument of `update_job` | Existing programs would go on losing updates |
| **`ETag` and `If-Match`, which `Client` remembers for each thread** | Existing programs get an error instead of a loss, and commands repeat their change |

Limits are three independent fields, so they got a `PATCH`. None of 60 pairs is lost now, for jobs or limits.

## User names

Refusing a name for as long as its jobs exist would not cover idempotency keys and backups, which outlive the
jobs. So an account has an id, and ownership, job ids and quotas use the name with the id. Accounts of metadata
version 1 have none, which keeps their job ids. My first version gave such an account an id at its next change of
token, and so took its jobs from it.

## Only the changed keys

The remembered `ETag` belonged to a read, not to the object that a program passed, so a program that combined two reads could still undo
another caller's change. `update_job` now compares each key with the client's last read, and applies only those that differ. A value that
the client has seen replaced is stale, and raises a conflict.

The first version let a thread restore any earlier value if it was the key's last writer. An independent test had it read, another caller
add a skipped step, and the thread add one more; its first read then erased both. A thread may now restore only the values that it has
replaced itself since anyone else wrote.
