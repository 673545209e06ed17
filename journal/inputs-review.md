# An independent check of inputs, resumes and exports

The gradient scale, the sample schedule, atomic exports and the input checks were written side by side. This check used
the commands and the Python client, with its own inputs, and judged results by PyTorch, Transformers or the first release.

## What held

| Check | Result |
|---|---|
| 48 random jobs of the first release's four families: both precisions, dropout, document packing, leading pad ids, `init_from` | The release trains 45. All 845 steps have its digests, losses, norms and samples. Two that overflow there now train; one needed the output of those. |
| One clipped step with leading padding against PyTorch: 2 to 10 layers, tied, a sliding window, biases | Updates agree within 6e-7 in all six models. Two have norms above 4e11, and exponent 24. |
| Exponents up to 24 with skipped steps and a redo log: three kills, `rebuild`, `verify`, resumes from a job, a backup and an export, a deleted parent and tokenizer | The reference's digests, and the same tokenizer files |
| The 30B example at width 256, with 8,192 blocks in 16,368 tokens, on three nodes | Three steps with the reference's digests; only step 1 was repeated |
| Five chained jobs with new seeds and added, removed and restored files; document packing, dropout, validation, random plans | Each of 42 documents once in each of three epochs. Each had its own length, so `target_tokens` identified it without the `samples` field. |
| Directories of the release, killed or finished, also after `--resume-from`, with wrong globs or a deleted `init_from` | They resume to the release's digests, and export |
| New jobs from a release's export, with another batch size, corpus, sequence length or length | The release's digests |
| A 300 MiB corpus edited with its timestamp kept; backups copied elsewhere with a hashed and an unhashed corpus | Refused; the same digests |
| Four tokenizers (GPT-2's, SmolLM2's, two synthetic) in exports of six families | The ids of `tokenize` in all 24 |
| Exports into directories with other files, hard and symbolic links, and into a mount point; URLs behind a proxy; 42 bad inputs | No traceback. The exceptions are below. |

We expected faults where the exponent, skipped steps and stored state meet, and found none there. Dropping the gradient of
leading padding changed no job that the release trains.

## What failed

| Fault | Fix |
|---|---|
| `tokenize` cut documents above 32,768 characters inside tokens. With an added token `<tool call>`, 360,002 ids became 360,062; T5's tokenizer gave 80,008 for 80,003. | Each cut is tested with the tokenizer |
| `initializer_range = 1e39` failed with the advice to skip the step. Skipping then committed and exported infinite weights. | Initial weights must be finite |
| After `update` of `skip_steps`, a repeated `submit --idempotency-key` refused its own directory, or wrote a `job.json` that made `logs --output` refuse it. | Skipped steps are read from `steps.jsonl`, and compared with the stored job |
| A job resolved without its data failed three times with `IndexError`. | An input error |
| A 5,000-digit seed raised `ValueError` in the Python client. | An input error |
| UTF-16 text trained as tokens if the vocabulary had the byte-order mark's id. | Refused |
| Exports delete sibling directories named `.export-*` that hold a model, and accepted such a name as their output. | The name is refused |

A piece used to be encoded after a dummy word, which is right only at a space that no token spans. It is now encoded after
the 128 characters that precede it, and a cut is accepted only if those keep their ids when the next 128 follow. That also
serves text without spaces. With `bytes` and GPT-2's tokenizer, the token file and its index keep the release's bytes.

## Command times

Seconds in three alternating runs, on three cores of a loaded machine, after the fixes:

| Command | First release | Now |
|---|---|---|
| `tokenize`, `bytes`, 100 kB | 0.52, 0.52, 0.54 | 0.53, 0.61, 0.65 |
| `tokenize`, GPT-2, 100 kB, without the cache | 0.74, 0.67, 0.57 | 2.44, 2.87, 2.21 |
| The same with the cache | | 0.86, 0.85, 0.79 |
| `tokenize`, GPT-2, 23 MB | 3.54, 3.54, 3.42 | 4.35, 3.42, 3.47 |
| `plan` | 0.89, 1.23, 0.89 | 1.45, 1.22, 0.87 |
| `train` of one step | 3.06, 3.22, 3.21 | 3.62, 3.34, 4.11 |
| The same with a tokenizer | 3.26, 2.94, 2.97 | 6.07 (fills the cache), 3.76, 3.02 |
| `export` of a directory | 1.02, 1.14, 1.50 | 1.61, 1.52, 1.73 |
| `status` of a directory | 1.30, 1.01, 1.09 | 1.15, 1.06, 1.56 |

The worst regression was importing Transformers to read a tokenizer. Disabling garbage collection and skipping the
interpreter's shutdown gained nothing measurable. The result is now cached by content and library versions, so only
a tokenizer's first use pays, once for `tokenize` and once for each model family.

## Files that commands could still lose

`tests/outputs/test_user_files.py` has these cases.

| Fault | Fix |
|---|---|
| `export` replaced the `init_from` of another job. | Refused until that job has finished or is deleted. Refusing afterwards too would stop a repeated `logs --output` of every fine-tuned model's parent. |
| Two `tokenize` runs could leave the tokens of one beside the index of the other. | The renames hold a lock file. A lock on the directory would wait for a `train` that uses it. |
| `train` replaced a user's `summary.json`, `plan.json`, `timeline.json` or `cluster.json`. | Refused without `job.json`, which is written first. A plan and a cluster description are recognized by content. |
| An export removed a user's `.export-*` directory with a file named `model*`. | A staging directory must have the exact name format and entries, and the marker or mode 0700. |
| An export removed a user's `vocab.txt`. | Refused, by a list of the export's own files. |
| `plan --output` replaced an export's `config.json`. | Refused |
| A failed `reference` left the earlier `model/` beside the new `job.json`. | The job and logs are staged. Deleting the model first would lose it, and a refusal would break repeated runs. |

The list of an export's files is an extended attribute. A key in `config.json` would pass into jobs through `init_from`,
safetensors metadata would make the weight files depend on the tokenizer, and another file would change the export's
layout. Timestamps do not survive `cp -r`. Neither does the attribute, so the fallback judges by the tokenizer's type.

The API now also refuses `min_learning_rate` above `learning_rate`.

## Not changed

- Without the attribute, an export removes an added file that could belong to the earlier tokenizer.
- In a directory with `job.json`, a `summary.json` or timeline counts as an earlier output.
- A `reference` that is killed between its export and the next renames leaves the new `model/` beside the old `job.json`.
- `logs DIR --output` of a release's job whose tokenizer is deleted warns and omits it; `export` finds the earlier copy.
- The API accepts `min_learning_rate` above `learning_rate`, which a job file may not have.
- A signed URL has no index, as documented, so a file from `tokenize` needs `dtype` there.

Not tried again here: gaps in the history, a different copy on one node, random graphs, minimum dependency versions, and
parents that are archived or in restored metadata.
