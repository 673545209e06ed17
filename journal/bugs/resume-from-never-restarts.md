# `train --resume-from` was refused for ever after an early interruption

**Found by** an independent model tester, researcher: `researcher/resume_from_never_restarts`.

**How it showed.** Ctrl-C between `job.json` and the first step, which for a real model is all of planning and loading. `train` printed
that the same command resumes. Every later run exited 2: `--output B/state/initial-... is part of the training state`.

**Cause.** Without a logged step the job counted as new, so the origin was copied again. That copy was checked like a user's `--output`,
which must not be under `state/` once `job.json` exists.

**Fix.** `PinnedStep.copy_state` writes the internal copy without that check. This alone would have started from a later step if the source
had trained on, and failed if it was deleted. So a run without logged steps first resolves its job against the copy that it has. Only if
the result differs from `job.json` does it read the source again, and replace the job.

`state/origin` is written before `job.json`, so after a kill it can name a newer source than the job has. For a job id, the ancestors of
the initial state are now compared too.

**Cost.** A changed job without steps is resolved twice.

**Test.** The first of `tests/end_to_end/test_train_directory.py`.
