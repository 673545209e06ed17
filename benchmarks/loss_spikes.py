"""Runs the controller's spike detector over the `steps.jsonl` of each given directory."""

import json
import sys
from pathlib import Path

from soapstone.controller.job.loss_spikes import observe_loss


def report_spikes(directory):
    """Print the spikes, and the largest rise above the trend in units of the mean change."""
    trend = None
    spikes = ()
    max_ratio = 0.0
    for line in map(json.loads, (directory / "steps.jsonl").read_text().splitlines()):
        if line["loss"] is not None:
            if trend and trend.mean_change:
                max_ratio = max(max_ratio, (line["loss"] - trend.mean_loss) / trend.mean_change)
            trend, spikes = observe_loss(trend, spikes, line["step"], line["loss"])
    print(f"{directory}: {line['step']} steps, largest rise {max_ratio:.1f} changes, {spikes=}")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        report_spikes(Path(argument))
