"""A node remembers a confirmed miscomputation."""

from soapstone.node.miscomputation import MiscomputationFile
from soapstone.protocol.messages import WorkerFailed
from tests.support.commands import wait_until


def test_a_report_outlasts_the_process(tmp_path):
    report = WorkerFailed(job_id="job-1", generation=2, kind="miscomputation", reason="core 3")
    assert MiscomputationFile(tmp_path).report is None
    MiscomputationFile(tmp_path).record_report(report)
    wait_until(lambda: MiscomputationFile(tmp_path).report == report)
