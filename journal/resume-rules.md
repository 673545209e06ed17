# What a resume trains on

## Files: from guessing to a rule

Three releases tried to work out whether a resume's new files held old tokens: equal prefixes in any format, 16 excerpts of 64
tokens, unique 16-token prefixes, and "most blocks equal" for edits in place. Each patch had a counterexample in both directions.
After 40% of a file was shuffled in place, 535 of 5,120 samples were trained twice and 535 never, without a message. A corpus with a
long shared prompt was refused although nothing repeated. The same text under another tokenizer cannot be recognized at all.

| Option | Verdict |
|---|---|
| Another threshold | Not built. `bugs/` records the earlier ones. |
| Refuse every change of files without an option | Not built: adding a shard is the most common resume, and is always safe. |
| Match by hash; refuse if an epoch has both a lost begun file and an unknown one | Chosen. It deletes 333 lines of guessing, and a resume no longer scans the new files. |

The cost is one option for replacing a shard by really new data, which used to need none.

The rule is about the state of the epoch, not about one resume. Otherwise "remove, then add" or "add, then remove" would do in two
commands what one refuses. Removed files already stayed in the order as descriptions, which covers the first sequence. For the
second, an added source is marked `is_unconfirmed`. The mark is in its `EpochOrder`, so it ends with the epoch without any code, and
`--continue-epoch` clears it. The check crosses sources: a renamed source with reshuffled files looks exactly like one source
removed and another added.

`--continue-epoch` does not accept a begun file that moves to another source. There the hash proves that the statement is false.

## Settings

A resume read only the job file, so the source's `--set` values vanished. RoPE's base reverted, and the validation loss went from 2.14 to 2.74.

| Option | Verdict |
|---|---|
| Take every value from the source's resolved job | Not built: an edit of the job file would then be ignored, and patterns cannot be recovered from a list of files. |
| Store the source's job file, and merge three ways | Not built: a file may list 100,000 paths, or signed URLs. |
| Store the overrides, and a hash of each value of the file | Chosen: an override lasts while the file's hash for its key is the same. |

An earlier release's job has no hashes, which reads as a job file that stated nothing. So the same code keeps its values where the
present file is silent. My first version treated any edit of `[[data.sources]]` as a change of every source's weight, because an array is one value.

A kept `steps=10` after step 10 could only produce an error, so a reached length is dropped, and the change is printed.

For a changed `warmup_steps`, multiplying the old schedule by a ramp was the alternative. It would contradict the documented
rule that a decay starts at the peak after the warm-up. A repeated warm-up now gives exactly the rates of a new job of the remaining length.

## Resumes that a program builds

The controller used to look for signs of a rewound order, with an exemption for jobs that looked like those of the first release,
and accepted the job if it could not read the backup. It now runs `continue_order` itself and compares the result, so a changed
seed or a skipped position is refused too. Replacing the job's order silently was the alternative, but the client would then hold another
job than the one that runs. The cost: a controller must be able to read the backup. URLs are left out of the comparison, because exports redact them.

## Updates

`_EtagCache` guessed which read a specification came from, by the identity of its `optimizer` object and by thread.

| Option | Verdict |
|---|---|
| `update_job` takes a mapping of keys | Exact, but breaks every existing program. |
| A specification carries the read that it came from | Fails for a job of one read with the planning options of another, which was the open bug. |
| Send the keys that differ from the last read | Alone, a stale value looks like a change, and undoes the update. |
| The same, and refuse a value that the client has seen someone else replace | Chosen. It holds for deep copies and any mixture of reads. |

Two costs remain. Deliberately undoing another caller's change needs `modify_job`. And a new value that was computed from a stale
one is written if the client has read the job again in between, so increments belong in `modify_job`.

## Files that are not what the user meant

A preallocated file whose writer stopped at 1% trained to a loss of 0. Looking only at its end would miss the holes of parallel
writers, and counting zero tokens would refuse ordinary padding with id 0. So the pass that hashes a file also counts pages of 4 KiB
that are all zero, and more than half is refused. It tests each page's first word before the rest. The cost: a sparse file can
no longer stand in for a large corpus in a test, unless the job sets `full_hash = false`.

An absent `eos_token_id` is judged for a whole source, because one shard may be a single long document.

## Details at 095310ed

### Settings

A setting keeps the source's value, also one from `--set` or `update`, unless this command sets it or the job file has changed it since.
A number of `steps` or `tokens` that the source has reached is not kept. A kept relative path is relative to the present job file. A job of an earlier release has no record of its job file,
so it passes on only the seed and the optimizer, precision, `z_loss`, `skip_steps` and RoPE settings that the file does not state.

`training.precision` may change in any direction, because the stored state is always float32.
A changed `warmup_steps` that would end before the first new step warms up from that step. The decay then follows that warm-up.

### Length

`steps`, `tokens` and `epochs` are totals that include the earlier jobs, and the learning rate follows the
step number.

| Key | Counts |
|---|---|
| `tokens` | Input tokens, also those of other data. Dropped samples do not count, so a removal adds steps. Dropped samples and those of document packing are counted by their averages. |
| `epochs` | Also an epoch that a new `sequence_length` or `--new-epoch` cuts short. If that was the last one, the next whole epoch replaces it. |

### When the sources of a job have changed

| When `train` runs again | Result |
|---|---|
| `init_from`, `config`, the tokenizer or the source of `--resume-from` is deleted | The job continues from what it has stored |
| `init_from` or `--resume-from` has other weights | Refused. With `full_hash = false`, `init_from` above 2 GiB is compared without hashes. |
| A repeated export has stated defaults in the config of `init_from` | The job keeps its settings, with `--resume-from` too |
| The tokenizer's files were edited | Refused, with `--resume-from` too |
| `model.tokenizer` names another tokenizer | Exports get that one, with a warning |
| A hub id has a new revision | The submitted revision stays |

## Revisions after the fourth release

Three decisions above were replaced; `bugs/` has each in full.

| Earlier | Now | Entry |
|---|---|---|
| An added file is new data, whatever it holds | A copy of a begun file is refused | [resume-trains-copied-file](bugs/resume-trains-copied-file.md) |
| The job file wins over a job without a record | A difference needs `--set` | [resume-drops-unrecorded-settings](bugs/resume-drops-unrecorded-settings.md) |
| An update is compared with the last read | Also with the read that it was made from | [stale-update-after-second-read](bugs/stale-update-after-second-read.md) |
