"""A short campaign of flipped bits. `benchmarks/fault_campaign.py --corruption` runs long ones."""

from tests.support.faults.corruption_campaign import run_corruption_campaign

RELAYS_BF16_REDO_LOG_SEED = 27


def test_random_flips_and_read_errors_among_crashes(launcher, tmp_path):
    run_corruption_campaign(launcher, tmp_path, RELAYS_BF16_REDO_LOG_SEED, fault_count=14)
