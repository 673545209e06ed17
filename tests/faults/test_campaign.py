"""A short random campaign. benchmarks/fault_campaign.py runs long ones."""

from tests.faults.campaign import run_campaign
from tests.faults.scenario import in_both_formats


@in_both_formats
def test_random_overlapping_faults(launcher, tmp_path, snapshot_interval):
    run_campaign(launcher, tmp_path, seed=0, fault_count=8, snapshot_interval=snapshot_interval)
