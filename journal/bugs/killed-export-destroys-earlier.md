# A killed export left neither the old model nor the new one

## Found by

It was a documented limit. An independent model tester reproduced it (`known/k24_killed_export_destroys_earlier`).

## Symptom

In a directory with a subdirectory, 3 of 8 kill points left no `config.json`. The new export was whole, but in a hidden
directory that only a later command moved in.

## Cause

Where the directory cannot be exchanged (subdirectories, NFS, a mount point, the working directory), the old files were
deleted and the new ones renamed in, one at a time.

## Fix

POSIX replaces only one name atomically, so all files now depend on one name for the moment of the change. Each old file
is hard-linked into `.export.switch/old`, and replaced by a symbolic link through `.export.switch/current`, which points
there. A file that only the new export has gets a dangling link, which readers take for an absent file. One rename
points `current` at the new files. Each file then replaces its link. Recovery is that last phase, whichever side
`current` selects.

Exchanging first and moving the subdirectories afterwards was rejected by reasoning: a kill would leave the user's
subdirectories in a staging directory, which the next export deletes, and it does nothing for NFS. Directories such as
`optimizer/` are linked file by file, because no rename exchanges a directory and a link.

## Cost

A few more renames and fsyncs for each file. Without hard links the old files are copied. On a file system with neither
an exchange nor symbolic links, replacing an export is refused. No real NFS mount was tried.

## Test

`tests/models/test_publishing.py::test_a_kill_leaves_a_whole_export_of_any_layout` kills at every
rename, between single, sharded and full-state exports, and reads the directory before any other command.
`test_a_file_system_without_links_loses_no_export` covers the refusals.
