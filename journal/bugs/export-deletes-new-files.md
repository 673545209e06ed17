# An export deleted files that appeared beside it, and changed the others' change times

## Found by

An independent model tester, clients (`clients/export_deletes_new_user_files`, `clients/export_stops_running_job`).

## Symptom

With an evaluator writing results into the export's directory, three exports deleted 28 of 719 files. An export into the
directory of a running job's large token file failed that job, because the file seemed changed.

## Cause

The other files were hard-linked into the staged directory, and the two directories were then exchanged. A file created
in between stayed in the old directory, which was removed. Each link and unlink also set a file's change time.

## Fix

The exchange is gone. A directory that has any entry stays in place, and the [switch through symbolic
links](killed-export-destroys-earlier.md) replaces only the export's own files. Exchanging only directories without
other entries and moving late arrivals back, as the report suggested, would still lose them in a kill between those two
steps.

## Cost

Every replacement now needs symbolic links, and a kill can leave links and a hidden directory until the next export. A
kill during the first export into a directory with other files can leave some of its files, without `config.json`.

## Test

`tests/models/test_publishing.py::test_other_files_are_not_touched_and_may_appear_at_any_moment`.
