# Storing the small files of an export

## Problem

A job held only the directory of its tokenizer, which each export read again. After `init_from` was deleted, `export` and
`train` exited with 2 although the step was intact. After an edit, the export had the new ids, with exit 0.

## Options

The sizes are for a synthetic 30 MB tokenizer, 6.9 MB after zlib, and 12,600 jobs a year. Only the last option was built.

| Option | Metadata a year | Sent at a restart on 480 nodes | Other |
|---|---|---|---|
| Hashes only | Little | Little | Detects an edit, but the files are still lost |
| Content in the `Job` | 87 GB | 3.3 GB | |
| A blob for each job | 87 GB | None | |
| In the chunk stores | None | None | Needs its own placement and repair; a queued job has no holders |
| Blocks by content in the metadata | 6.9 MB a tokenizer, and about 31 MB of ids | 0.7 MB | Chosen |

A block has 480 KiB, so it fits one etcd value even if it does not compress. The controller verifies each block alone,
so no upload has a partial state, and no user can store other content under a shared id. The first submission took 2.70,
3.02 and 3.71 s, and the second 0.05, 0.12 and 0.08 s (`benchmarks/attachments.py`, three cores for everything).
`generation_config.json` is small, and is part of the job.

Blocks are uploaded before their job exists. An hourly sweep deletes those that no job lists and that no client has
named since the sweep before. A job's list is removed only by its deletion. `POST /jobs` does not require the blocks,
so a program that posts a resolved job itself keeps working: exports then read the source and compare hashes. The same
fallback covers metadata that was restored from before the upload. Nodes get the blocks with each backup request.

## Resumes

Five probes of 4 KiB identified initial weights, so a merged LoRA of equal size passed for its base. A rerun now compares
the hash of every byte, which was already recorded up to 2 GiB, and the timestamps above that. `--resume-from` was
compared only by step; it is now compared by digest. The directory records the reference, because the same command must
still resume after its source is deleted, and a misspelled one must not.

The first release allows `model.tokenizer` to change, so another name takes effect. Edited files under the same name are
refused: nothing shows whether the edit was meant for this job.

## Wrong guesses

- A deleted `init_from = "base"` has the form of a hub id, and went to the hub.
- To allow a moved project, sources were compared by their endings. That took the hub id `gpt2` for `owner/gpt2`.
  Endings now count only for an absolute path that no longer exists.
- The idempotency check first included the planning options. An existing test repeats a submission with others, and they
  change no result, so `submit` only warns. The hash is stored in the record, because comparing with the current
  specification would refuse a retry after an `update`.
