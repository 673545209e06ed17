# Named sources and phases

## Problem

The interleaving of [sample-schedule.md](sample-schedule.md) had weights and phases, but no job file could ask for
them. Its sources also shared one packing, one epoch number and one weight each, and a resume that adds files splits a
source in two.

## Where the files of a source go

| Option | Verdict |
|---|---|
| One `Dataset` for each source | Not built. Data roots, output protection, version checks, the shared file lists and the memory estimate all read `job.data.files`, and each one that missed the change would fail silently. Each source would also choose its own check: 1,000 sources of 200 MB would hash all 200 GB at submission. |
| One `Dataset` with all files, and `parts` that name ranges of them | Chosen. Those five needed no new logic. |

The dataset's own `packing` covers all parts, and the validation parts too, because plans are made
from it. That showed an older fault: plans ignored the length of validation samples, so a job with `data.paths` failed at
its first validation if a validation document exceeded the micro-batch. The planner now takes the longest of both. The readers of all sources share one cache of document boundaries; one each would allow 16 MiB times 1,000.

## A name is a group

A source with added files is two orders that must end their epochs together, under one weight. Dividing the weight
between them is wrong after the first epoch boundary, because the first epoch has only the remaining samples. So the
interleaving has two levels: weights divide positions among names, and each name is what a job with `data.paths` was.
That job is now the group with the empty name, and the resume logic runs once for each group.

A resume first tries the origin's own mixture with the new phases, and keeps it if the counts at the resumed step are
equal. Always rebasing would restart the rounding, so an unchanged resume would have other digests than the
uninterrupted job, and frequent resumes would starve a small source.

I expected the remaining rebases to be harmless. Over 30 resumes with new weights (3 sources, 10 seeds), a third of them
rebased, and a source drifted up to 3.61 samples from its share. A rebased mixture now stores each source's deficit and
corrects it in its first step: 1.31. Within one job, the largest distance in 1,500 random recipes (3 to 60 sources, up to
39 short phases, many zero weights) was 1.80. The bound of 2 is measured, not proved.

Pretraining on `data.paths` and annealing on sources is common, so a group whose files all appear under one new name
keeps its order. I first meant to let any source inherit an order with the other files marked as removed. A source
with 1% of the old corpus would then drop 99% of its positions for good, so a divided corpus starts anew, with a warning.

`epochs` is refused with sources. It could mean the first source to finish, the last, or the sum of all samples.

## Batch sizes

| Option | Verdict |
|---|---|
| Plan again at each phase | Not built: a restart for each step of a ramp |
| Plan for the largest batch | Not built: a short final phase would give the whole job a half-empty pipeline |
| Plan for the size with the most tokens | Chosen. The executor already ran a schedule several times for document packing. |

## Validation

Losses are stored as a list in the order of the parts, because every kept checkpoint in the job's record holds its
step's metrics: 9 bytes a source instead of about 25. Each source costs one more barrier. `validation_samples` takes
evenly spaced samples, since the first N of several files would all come from the first file.

## Speed

The target was 98% of a plain job's token rate. The medians [below](#the-cost-of-many-sources) are 104% and
105%, which is noise: the machine's load was 35 to 41 on 32 CPUs, and single runs gave 73% to 124% of the plain run before
them. So no cost is visible, but these runs cannot resolve 2%. The known extra work is finding a step's samples, about 10 ms
with 1,000 sources, on the reader's thread.

Building the interleaving costs time for each set of weights and each source, whatever the step: 0.38 s for 30 phases of
1,000 sources, and 1.9 s for 100.

The time left scales the last step by tokens. On a tiny model before a ramp from 8 to 64 samples, it said 14.5 s when 3 s
remained, because commits took most of a small step. Separating the fixed cost needs two measured sizes, and is not built.

## Details at 095310ed

### Resuming with sources

With `--resume-from`, each source continues its own epoch, under the rules for a corpus.

| Change | Result |
|---|---|
| None to the data or the phases | The samples are those of the uninterrupted job. |
| Weights | Each source's order continues, and so does its count against its share. |
| A source added | It starts at its epoch 0. With a removed one, it needs an option. |
| A source removed | Steps keep their size. If a later resume adds it again, it continues where it stopped. |
| A source renamed, or `data.paths` turned into a source | The order continues, if one source with a new name has all the old files that remain. If the `packing` or `eos_token_id` of any of them changes, a new epoch starts. |
| Files divided among sources, or moved to another one | Refused without `--new-epoch`, because samples of the current epoch would repeat. |

### The cost of many sources

`python -m benchmarks.mixed_sources`: 100,000 files, a Llama of 4 layers and hidden size 256, and 4,096 tokens a step, on one
Zen 5 core of a busy machine. The figures are medians of 10 alternating runs, in CPU time.

| | `data.paths` | 10 sources | 1,000 sources |
|---|---|---|---|
| Tokens/s | 4,642 | 4,834 | 4,852 |
| Slowest and fastest run | 4,177, 5,149 | 3,551, 5,306 | 4,189, 5,368 |
| Decoding the job and loading step 1 | 1.37 s | 1.34 s | 1.59 s |
| The same for step 1,000,000 | 1.31 s | 1.41 s | 1.61 s |

Resolving each job takes 13 to 15 s on two cores.
