# A job of the first release exported whatever tokenizer was at its source path

## Found by

It was a documented limit. A model reproduced it with a directory that 5c11f5c had trained: after other files were
copied over the source, 61a24c2 exported those, with only a warning, although the directory's `model/` had the right
ones.

## Symptom

An export whose tokenizer gave other ids than the model had trained on.

## Cause

The first release stored only the tokenizer's path. The source came before the job's own earlier export, and a resume
stored the present files for good.

## Fix

The content was never recorded, but the time of submission was. A source counts only if no file's change time is later,
and its directory was not renamed since. Modification times would miss `mv` and `cp -p`. Otherwise the export uses the
job's earlier export or its origin's backup, or has no tokenizer and says so. A resume of the same job no longer stores
the files.

The same holds for each parent directory. For a bucket, the time of the upload counts, and the job's earlier export comes
first. A web server's `Last-Modified` was tried too, but it can be absent, and `cp -p` keeps it. So a web server is no source,
and the warning tells the user to copy the files (`tests/models/test_unrecorded_tokenizer.py`).

`samples` applies the same rules. At first it omitted the earlier export, and so printed ids after a project had moved
(an independent model tester, `samples_loses_text_after_move`).

A new entry overwrites a directory's only trace of a rename. So the job's first token and weights files
[are examined too](chmod-hides-replaced-tokenizer.md): other content with a change time before the submission arrived by a rename.

Still undetected: a replacement without such a file, and an earlier export that 61a24c2 had already filled from a replaced source.
Preferring the earlier export would keep the [defects](export-omits-vocabulary.md) of earlier releases' exports.

## Cost

A source on a web server, or one that was only copied, restored or had its or a parent's mode changed, no longer reaches
exports, and the user has to copy it in.

## Test

`tests/jobs/test_model_sources.py::test_a_version_1_job_exports_no_tokenizer_that_replaced_its_own`, and
`tests/node/test_agent_backups.py::test_a_backup_omits_an_unstored_tokenizer_that_has_changed_since_submission`.
