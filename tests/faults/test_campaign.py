"""A short random campaign. benchmarks/fault_campaign.py runs long ones."""

from tests.support.faults.campaign import run_campaign
from tests.support.faults.scenario import in_both_formats
from tests.support.jobs import SPARSE_FAMILIES


@in_both_formats
def test_random_overlapping_faults(launcher, tmp_path, snapshot_interval):
    run_campaign(launcher, tmp_path, seed=0, fault_count=8, snapshot_interval=snapshot_interval)


def test_random_overlapping_faults_with_experts(launcher, tmp_path):
    options = {"fault_count": 4, "snapshot_interval": 3, "families": SPARSE_FAMILIES}
    run_campaign(launcher, tmp_path, seed=3, **options)


def test_random_overlapping_faults_in_int8(launcher, tmp_path):
    run_campaign(launcher, tmp_path, seed=1, fault_count=4, snapshot_interval=3, precision="int8")
