# `queue` blamed other jobs for a job whose data was missing

**Found by.** An independent model tester, in the web page, without a script.

**How it showed.** In 80 of 99 readings, a job without its token file showed "earlier jobs are using the nodes (starts
in about 1 s)" beside three idle nodes.

**Cause.** The job avoided the nodes on which it had failed, and then waited for the busy one. The queue's reason
replaced the fault's, and neither it nor the forecast knew of avoided nodes.

**Fix.** A job that a fault has paused keeps that reason while it waits, and gets no estimate. For other jobs, the
reason says that the idle nodes do not suit them, and the forecast has their avoided and required nodes.

**Cost and limits.** The forecast does not know when an avoidance expires, so such a start can be earlier than
estimated.

**Tests.**
`tests/simulation/test_unequal_nodes.py::test_a_job_without_its_data_keeps_that_reason_while_it_waits_for_nodes`.
