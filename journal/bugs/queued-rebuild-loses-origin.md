# A queued `rebuild` lost the step that it was to start from

**Found by** an independent model tester, core.

**Symptom.** The rebuild of a resumed job was accepted and waited for nodes. Its parent trained on and dropped that kept step, so the job's last step could never be restored.

**Cause.** The parent's pin for the child was created only at the submission. Once released, nothing created it again.

**Fix.** A recomputation that starts from the job's first state pins it in the parent, and checks that at every advance until it has a step of its own. It costs one write of the parent.

**Test.** `test_a_waiting_recomputation_pins_its_origin_again` in `tests/simulation/test_recomputation_faults.py`.
