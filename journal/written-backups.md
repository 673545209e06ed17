# Which backups a job has

## Problem

The record listed the backups that were missing, but not those that existed. `rebuild` listed the present destination once, and `train` guessed from intervals
and copy counts. Six bugs came from that: see [the searches](bugs/recomputation-ignores-backups.md), [the kept steps](bugs/slurm-crash-loses-kept-step.md) and
[the pruning](bugs/slurm-pruning-deletes-kept-save.md).

## Where the list is

| Option | Verdict |
|---|---|
| Only list the destination | The documented bucket permissions forbid it, and earlier locations are unknown. |
| Derive it from `backup_every` and the missing steps | Wrong after a change of the interval, and for the saves of `train`, which follow the clock. |
| An index file at the destination | Several writers would update it, and it cannot name another location. |
| A blob beside the record | It is written only with a backup, but would be one more value that can be lost and must be collected. |
| Ranges in the record, for each location | Chosen. Periodic backups are one range. |

The record is written at every commit, so the list has at most 8 locations with 16,384 characters together. Each has its newest 64 ranges, and older ones
that contain a stored step. Irregular saves take one range for two steps, so the list reaches back 128 saves.

The list is a hint and never a proof of absence. Users delete and move backups, earlier releases wrote none, and an accepted loss forgets some. So a search
also lists each location. If that is refused, it tries the listed steps and the four newest due ones by name. No migration is needed for that reason. A change
of `backup_url` records the old location even without steps.

## An unreadable backup

| Option | Verdict |
|---|---|
| Take it for absent | That was the bug: a short outage cost the whole job's compute. |
| Refuse the command | A bucket without listing answers 403 for a deleted backup, and a controller may lack the mount, so the refusal could be permanent. Under Slurm nobody repeats the command. |
| Refuse, with an option to override | The same under Slurm, and automatic verifications have no command. |
| Start from an older state, say why, and keep looking | Chosen. An outage costs at most its own length and 30 s. |

The search repeats every 30 s while it has an error, and the workers restart from the backup once it is readable. A backup whose files were unavailable to the
workers, or whose load stalled (`stalled_backup_blocks_verify`, from a tester of this design), is tried again after a doubling delay, because each attempt interrupts them. One with a wrong digest is not tried again under the same controller.
After a failed load no workers start until the search has answered. Otherwise a job without an origin would end its rebuild before the older backup is found.

A location is left after one timeout or eight failed reads, so one that hangs hides no other.

A command reuses the result of its search for 10 s. Without that, `verify` never applied on a loaded machine: a client repeats its request if another command
of the job has applied first, and the pins of periodic exports came faster than a search. Repeating the process test under load showed it.
