# `doctor` skipped its checks while a job was unconfirmed

**Found by.** An independent model tester, operator.

**Symptom.** `doctor` took 30 s, said `metadata ok`, and checked no node, port or disk.

**Cause.** It read the nodes and the listings in one block, and listings get status 503 while a job is unconfirmed.

**Fix.** `/metadata` names the unconfirmed jobs, which `doctor` reports as an error. It checks nodes, ports and disks before it asks for a listing.

**Test.** `tests/controller/test_unconfirmed_jobs.py::test_doctor_names_an_unconfirmed_job_and_checks_the_nodes`.
