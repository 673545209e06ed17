# `verify DIR` was refused while the job ran under Slurm

**Found by.** An independent model tester, operator's tools: `slurm_verify_refuses_running_job`.

**Symptom.** The command waited for 60 s, and exited with "another soapstone command is using the directory".

**Cause.** A running cluster was taken to have no workers if `cluster.json` listed no nodes, as it does under Slurm.

**Fix.** The cluster of `train` is always shared.

**Test.** `test_verify_shares_the_cluster_of_a_running_allocation` in `tests/local/test_saves.py`.
