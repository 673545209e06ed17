# Outputs deleted or replaced files that were not theirs

## Found by

They were documented limits. An independent model tester reproduced all three (`known/k23_outputs_replace_user_files`).

## Symptom

An export deleted a chat template that the user had added to a `cp -r` copy. An export replaced the `init_from` of a
finished job, whose `verify` could then not run. A resumed `train` replaced a user's `summary.json`.

## Cause

The list of an export's own files was an extended attribute, which most copies drop, and without it the code guessed.
Only unfinished jobs were asked for their initial weights. Result files were checked only in a directory without
`job.json`.

## Fix

The list is now in the metadata of the safetensors files. Every copy keeps it, and a program that saves other weights
there drops it, so it cannot become stale. A hidden file would be lost by `cp DIR/*`, and a key in `config.json` would
be carried into the configs of later jobs. Without a list, an export refuses to delete a tokenizer file or generation
config.

The list later moved to a file of its own ([reason](reexport-blocks-child-resume.md)).

`export` asks every job, and `train` checks the content of `summary.json`, `plan.json` and the timelines in every
directory.

## Cost

An export into a directory that has weights reads every job's specification, so its time grows with the cluster's
history; an export into a new directory reads none. Replacing the initial weights of a finished job needs that job
deleted first. A file with the name of one that the new export has is still replaced if the directory has no list.

## Test

`tests/outputs/test_user_files.py`: `test_an_export_keeps_a_template_that_was_added_to_a_copy`,
`test_an_export_keeps_the_initial_weights_of_any_job`, `test_a_resumed_run_keeps_a_file_with_the_name_of_a_result`.
