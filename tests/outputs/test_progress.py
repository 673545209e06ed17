"""The progress display shows step, fraction, loss, speed and ETA."""

import io

from soapstone.outputs.progress import ProgressDisplay
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.metrics import StepMetrics
from tests.support.jobs import build_tiny_job

ROW = HistoryRow(
    metrics=StepMetrics(1, 4.25, 1.0, 0.5, 60_000),
    digest="",
    generation=1,
    node_count=2,
    committed_at=100.0,
    step_seconds=30.0,
)


class Terminal(io.StringIO):
    def isatty(self):
        return True


def show_progress(job, stream):
    with ProgressDisplay(job, stream) as display:
        display.show_rows([ROW])
        display.show_position(1, 0.5)
    return stream.getvalue()


def test_plain_lines(tmp_path):
    text = show_progress(build_tiny_job(tmp_path), io.StringIO())
    assert text == "step 1/4  loss 4.2500  2,000 tokens/s  ETA 1m 30s\n"


def test_terminal_bar(tmp_path, monkeypatch):
    monkeypatch.setenv("TERM", "xterm")
    monkeypatch.setenv("COLUMNS", "100")
    text = show_progress(build_tiny_job(tmp_path), Terminal())
    assert "step 2/4 at  50%  loss 4.2500  2,000 tokens/s  ETA 1m 15s" in text
