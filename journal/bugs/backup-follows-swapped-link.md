# A swapped link made a node write outside the data roots

**Found by** earlier reviews (K37), and shown by an independent model tester, known bugs: `known/k37_backup_follows_swapped_link`.

**How it showed.** A user exchanged the backup directory with a link, thousands of times. An empty `.export.lock` appeared outside the root.
The regression test, which lets the user win every race, gets weights written there too.

**Cause.** The node checked paths, and then used them by name. The process that cleans up after a failed backup checked nothing at all.

**Fix.** Under data roots, `node/backup_directory.py` creates each directory through its parent's descriptor, opens the job's directory once,
checks that descriptor, and hands out `/proc/self/fd/N` as its path. The export code needed no `dir_fd` parameters, only not to resolve
that path. The directory must be the nodes' own and is closed to others, so nothing below it can be swapped. The cleanup does the same.

**Cost.** A job's backup directory that is a link, or belongs to another Unix account, is refused. On a file system without modes, other users
can still change what is in it.

**Test.** `tests/node/test_backup_roots.py`.
