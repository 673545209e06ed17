"""Learning-rate schedules."""

import pytest

from soapstone.optimizer.schedule import get_learning_rate
from soapstone.spec.job import Optimizer
from tests.support.jobs import build_tiny_job


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"schedule": "constant"}, [12, 12, 12]),
        ({"schedule": "constant", "warmup_steps": 3}, [4, 8, 12, 12, 12]),
        ({"schedule": "cosine"}, [12]),
        ({"schedule": "cosine"}, [12, 9, 3]),
        ({"schedule": "cosine", "warmup_steps": 2, "min_learning_rate": 4.0}, [6, 12, 12, 10, 6]),
        ({"schedule": "cosine", "decay_steps": 2, "min_learning_rate": 2.0}, [12, 7, 2, 2]),
        ({"schedule": "cosine", "warmup_steps": 6}, [2, 4, 6]),
        ({"schedule": "linear"}, [12, 9, 6, 3]),
        ({"schedule": "linear", "warmup_steps": 1, "decay_steps": 12}, [12, 12, 11, 10]),
        ({"schedule": "wsd", "warmup_steps": 2, "decay_steps": 3}, [6, 12, 12, 12, 12, 8, 4]),
        ({"schedule": "wsd", "warmup_steps": 2, "decay_steps": 9}, [6, 12, 12, 6]),
        ({"schedule": "wsd"}, [12] * 13 + [8, 4]),
        ({"schedule": "wsd"}, [12, 12]),
    ],
)
def test_learning_rate_of_each_step(tmp_path, settings, expected):
    optimizer = Optimizer(learning_rate=12.0, **settings)
    job = build_tiny_job(tmp_path, last_step=len(expected), optimizer=optimizer)
    rates = [get_learning_rate(job, step) for step in range(1, job.last_step + 1)]
    assert rates == pytest.approx(expected, rel=1e-14)
