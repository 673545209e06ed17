# A resume into bf16 stopped if the initial weights were gone

**Found by.** An independent model tester, inputs, as a regression of [large scores](large-scores-give-noise.md).

**Symptom.** Pythia-70M, trained in float32 and resumed in `bf16` without its `init_from`, stopped at its first step.

**Cause.** Only jobs in reduced precision selected their float32 operators, so the resume had to read the initial weights, and ignored a failure.

**Fix.** Every new job records the selection, and a resume inherits it. A resume of an earlier release's job still reads those weights, and warns if it cannot.

**Test.** `test_a_resume_into_int8_does_not_need_the_initial_weights`.
