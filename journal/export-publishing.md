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

## Details at 095310ed

### Replacing an export

An export replaces all entries above, and other files stay. Of simultaneous exports, the last to finish remains.

| Directory | After a kill |
|---|---|
| New or empty | Unchanged or complete |
| With an export | The old export or the new one |
| With other files but no export; an empty mount point or working directory | No model that loads, or the new one |

The files of an earlier export are replaced through symbolic links into a hidden `.export.switch`. After a kill they load
through these links, and the next export to the directory or `--resume-from` turns them into files again. On a file system
without symbolic links, the replacement is refused.

The next export removes the hidden `.export-*` directory that a killed one leaves. On a file system without `flock`,
only new or empty directories are written.

### Protected files

These are refused before anything is written, also through symbolic links:

| Output | Refused if it would replace |
|---|---|
| Any | An input of the command or job, a part of a backup, or the state of a `train` directory |
| `export` | A backup; the initial weights of a job of the cluster, finished or not; a config or tokenizer that has no weights beside it; or a tokenizer file or generation config that was added to an export |
| `export --full-state` | The same, except a backup of the same job; or a file that was added to `optimizer/` |
| `--output` of `train`, `reference`, `submit`, `logs` | A `summary.json`, timeline or `plan.json` with other content than such a file has. In a directory without `job.json`, also any `model/`, `summary.json`, timeline or event file. |
| The directory of `train` or `local` | A `cluster.json` that neither of them wrote |
| A file of `plan` or `profile` | A binary file, a part of a model, or another output of the command |
| `tokenize --output` | A file that has neither the suffix `.bin` nor an index; a directory with other files than shards |

Outputs are local paths, and a URL is refused. Only `checkpoint.backup_url` writes to URLs.
Before `export` replaces a model, it reads the specification of every job of the cluster, ended ones included. It does not
know the jobs of other clusters. If such a job starts from the `model/` in the `--output` of `submit` or `logs`, that stays as it is;
the command fails unless it has the weights, configs and tokenizer that it would write.

An export lists its tokenizer files and generation config in `soapstone_files.json`. Without that list, as in
a model from another source, such a file is replaced by one of the same name, but never deleted: the export is
refused. Only `special_tokens_map.json` and `added_tokens.json` give way to a new `tokenizer_config.json`.

In a directory with an earlier model, `reference` logs to a hidden `.reference-*` directory, and replaces the earlier
results only when it succeeds. If it is killed while it replaces them, the old or the new model stays, possibly without
`job.json` and `steps.jsonl`; the earlier ones are then in `.reference-replaced`. Of simultaneous `tokenize` runs to one output, the last to finish remains; that needs `flock`.

### Time and memory

Exporting a 1.1B model takes 8 s and 106 MiB of memory, and importing it 1.7 s from the page cache
(`python benchmarks/files.py weights benchmarks/models/llama_1b.json`, on one Zen 5 core).
