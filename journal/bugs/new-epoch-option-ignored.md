# `--new-epoch` was ignored for a directory with steps

**Found by** a model, as a lead from reading the code.

**How it showed.** `train --resume-from A --new-epoch --output B` continued B's old epoch without a message if B had
started without the option.

**Cause.** A started job keeps its sample order, and only `--resume-from` and `--step` were compared with it.

**Fix.** The option is refused if the stored job starts within an epoch. The job's own order shows that, so directories
of earlier releases need no record.

**Cost.** None.

**Test.** `tests/jobs/test_new_epoch_option.py`.
