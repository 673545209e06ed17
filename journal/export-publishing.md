# Replacing an export as a whole

## Problem

A full-state export was three model directories, each moved in file by file, and then `state.json`. Nothing ordered two
writers: simultaneous exports of two steps mixed in 10 of 75 trials. A plain export replaced a backup's weights and left
its manifest. Only the config and weights were removed first, so an older `special_tokens_map.json` changed the new
tokenizer. `train --output project` overwrote `init_from = "project/model"`.

## Options

| Option | Two writers | After a kill | Drawback |
|---|---|---|---|
| Refuse every existing directory | Safe | Safe | Breaks `--output latest` and a repeated `train` |
| A lock around the old moves | Safe | Neither backup is whole | |
| A symbolic link to versioned directories | Safe | Safe | `cp -r`, `tar` and `rm` then act on the link |
| Rename the old directory away, then the new one in | Safe with a lock | No directory, and the user's other files are hidden | |
| `renameat2(RENAME_EXCHANGE)`, with hard links to other files | Safe with a lock | Safe | Not on NFS, mount points or the working directory; subdirectories cannot be linked |
| Commit by one rename into the directory, then move the entries | Safe with a lock | Nothing is lost, but a later command must finish the moves | |

We first used a plain rename for a new directory, the exchange where it worked, and the last option elsewhere. The exchange
[lost files](bugs/export-deletes-new-files.md), and [symbolic links](bugs/killed-export-destroys-earlier.md) now replace an earlier export. The first four
were rejected by reasoning, and not built. Simultaneous exports now mixed in 0 of 25 trials. The test releases three
writers from a barrier just before they publish, and kills a writer at each of its renames and removals in turn. It
reaches the last option through a subdirectory; no real NFS mount was tried.

The lock is a file in the directory. `train` already holds the lock of the parent of `model/`, and a directory cannot be
opened for writing, which an exclusive lock on NFS needs. The file moves with the exchanged directory, so a waiter
compares inodes after it gets the lock.

## What may be replaced

A backup of the same job may replace a backup, because that is how users rotate one. The check runs again under the
lock: a backup can appear while a model is being staged. Inputs are compared as directory entries and as link targets,
since the hub cache consists of links. `plan --without-data` and `profile` do not know the token files, so text outputs
also refuse to replace any binary file.

`Path("s3://bucket/model")` is the relative path `s3:/bucket/model`. One wrapper around the commands refuses that form
for every path option, so a new option is covered too. Uploading was rejected: an object store has no atomic rename.

## What failed

- Abandoned staging directories were recognized by their content. A kill after the commit left one without content,
  for good. The kill test found it, and a marker file now stays.
- Removing stale tokenizer files destroyed data. For a job of the first release whose `init_from` was gone, a repeated
  `train` replaced `model/`, which had the last copy of the tokenizer, by an export without one. Only a run on a
  directory that the release had written showed it. The job's own earlier export is now a source, and any other
  directory with a tokenizer is refused in that case.
