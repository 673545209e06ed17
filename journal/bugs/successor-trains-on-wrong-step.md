# A successor trained on from a step that `verify` had proved wrong

**Found by.** The journal named it. An independent model tester, who tried the design review's leads, showed it: `successor_trains_on_wrong_step`.

**Symptom.** `recover --accept-loss` continued from a replica that lacked the verdict. The successor trained and exported without a suspect step.

**Cause.** A verdict was only in the metadata.

**Fix.** Every store of the job now keeps the verdict with its fence, and reports it. A sealed job adopts it, fails and has no successor, and its
descendants fail as usual. That is not enough if the stores that saw the verdict are gone too. A recomputation stores its steps on two hosts, so that
takes two absent or wiped hosts. The sealed job's steps are then suspect, and the successor inherits that.

**A regression.** A directory of `train` names only the successor, so nothing could clear the suspicion, and `train` never exported
(`accept_loss_leaves_train_suspect`, from a tester of this fix). `verify` of a successor now begins with the suspect steps of its sealed job
(`tests/jobs/test_verify_command.py`).

**Rejected.** Suspecting only the adopted steps: in the script no step is adopted, and a lost `verify` can concern any step. Verifying automatically:
it would double the compute of every unfinished job after the cluster's worst day. Inferring a verification from the stores' generations: the new
controller's own fences overwrite them.

**Cost.** After most accepted losses, the successors' exports need `--step`, and `submit --wait` exits with 1, until the sealed job is verified. A
store's record has one more field.

**What remains.** A job that had ended is not made suspect, because that would rewrite every archived record. It does get a verdict that a store has
kept.

**Test.** `test_a_verdict_that_the_metadata_has_lost_returns_from_the_stores` and its neighbour in `tests/simulation/test_succession.py`.
