# `reference` replaced a cluster's results of another job

**Found by.** An independent model tester, clients.

**Symptom.** `reference --set steps=1 --output run` removed the model and the step log of a deleted job.

**Cause.** It treated a cluster's results like those of an earlier `reference`, which it replaces by design.

**Fix.** It refuses a directory with a summary and steps if the job differs.

**Test.** `test_reference_does_not_replace_the_results_of_a_cluster_for_another_job`.
