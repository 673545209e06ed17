# Settling the manual's contradictions

A model listed 24 places where two pages, or a page and the help, disagreed. Where a page promised more than the code did, the code was changed if that was possible.
Where one page only omitted a condition that another stated and the code followed, the omission was repaired.

| | Subject | Settled by |
|---|---|---|
| 1 | A second socket's port was etcd's | Code: [the stores' ports come last](bugs/two-socket-servers.md) |
| 2 | What `update` may change | Code: it takes new paths of token files. The tokenizer changes by `export --tokenizer`. |
| 3 | `submit --resume-from` with a directory of `train` | Help. The cluster cannot read that directory's stores, and the refusal gives the way. |
| 4 | Slurm recomputes unsaved steps | P1 states it. The next allocation has other disks, and the results are equal. |
| 5 | "No input can exceed the predicted memory" | The sentence stays as the promise. Each known excess is a bug, and is fixed or in the known issues. |
| 6 | A lack of memory pauses or fails a job | Both pages give the rule: it fails only if no plan fits with all nodes present. |
| 7 | The state after a changed file | A changed file fails the job, and an unreadable one pauses it. |
| 8 | "Any one server can fail" with two nodes | It needs three hosts, because two witnesses must store each change. The guide asks for three. |
| 9 | Two lists of exceptions referred to each other | The README has the open bugs, and the promises have the limits of the design. |
| 10 | A backup's digest check | It is a check of the chunks that the writers read, whatever the bucket allows. |
| 11 | A backup's format | It has the export's tensors and layout, perhaps in more files. |
| 12 | Transformers 4.57 | The page names the two exceptions, whose causes are in that release. |
| 13 | Gaps in `steps.jsonl` | The page names the accepted loss. The gap stays a known issue. |
| 14 | Waits without an end | Code: the two waits that plain use caused are fixed. The page names quotas and missing nodes, and [each wait has its true reason](bugs/false-wait-reasons.md). |
| 15 | `resume` of any failed job | The help and the table exclude wrong and sealed jobs, which must never train on. |
| 16 | The queue resizes a job with a plan file | It never did. Both pages say so. |
| 17 | `--search-seconds` as a bound | The promise stays. An excess is a bug of the search. |
| 18 | The number of kept steps | The introduction names the recent steps and those before spikes. |
| 19 | `export DIR` after Slurm | The help and the page on resuming name `rebuild` and the saves. |
| 20 | When formats change in an upgrade | They change once the migration begins, as docs/formats.md says. |
| 21 | SQLite under `local` | Only with one controller |
| 22 | Two speed-ups against "PyTorch" | The README names each baseline's precision. |
| 23 | Rates without a reference | Each such figure says what was compared, and the contributors' rule demands that. |
| 24 | Idempotency keys | They belong to one account, so that no user can take or find another's key. |

## Recipes

No test ran docs/recipes.md, and its chat job had been refused as written. `tests/end_to_end/test_documented_recipes.py` now takes each code block from the page and runs it, with a
tiny local model in place of each hub id. It takes about 110 s on a busy machine. The mixture is planned but not trained, since it has 10,000 steps; `test_recipe.py` trains one.

| Misleading point | Change |
|---|---|
| The chat job had no length and no learning rate | It is complete, with its `train` command. So is the mixture's length and schedule. |
| `eval` of a model packs differently | The recipe gives the options for a comparison. |
| bfloat16 undoes a short fine-tune | The recipe says so, for exports and logged losses. |
| The longer context trained at 2% of the peak rate | The command sets a rate, and the test checks it. |
| `tokens` counts masked tokens | The reference says so. |
| A warning about the tokenizer named a cache path and no action | It names the hub id, and the one case in which the user must act. The real model could not be downloaded to see it. |

## Limits that only the journal had

docs/promises.md now also states: the bound of 10 minutes and the waits outside it; containers and `tmpfs`; an unread corrupt copy under a redo log; truncated token files;
old jobs' rounding and the distance from Transformers; the chance of a pause; skipped backups; the reach of a quarantine; and who is trusted.
