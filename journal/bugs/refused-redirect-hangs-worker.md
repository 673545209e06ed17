# A refused redirect put workers into an endless loop

**Found by** an independent model tester, clients: `refused_redirect_hangs_worker`.

**Symptom.** If a data root's server redirected out of the roots, the job stayed `running` at step 0 without a reason. After a
redirect to a maintenance page for 3 s, it hung until the stall timeout.

**Cause.** A regression from [the check of redirects](redirect-leaves-data-root.md). Raising the refusal again, while handling the
exception that wrapped it, made each the other's cause. `classify_failure` followed that cycle.

**Fix.** A new exception is raised, and `classify_failure` visits each cause once. The refusal now means unavailable data, not bad
input, because the redirect may end. So the job pauses, names the redirect, and continues by itself.

**Cost.** None.

**Test.** `tests/data/test_redirects.py::test_a_refused_redirect_pauses_the_job` and
`tests/runtime/test_failure_kinds.py::test_the_causes_may_form_a_cycle`.
