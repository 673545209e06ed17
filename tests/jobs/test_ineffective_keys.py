"""Each key and option takes effect, is refused, or is reported with what happens instead."""

import re
import warnings

import pytest
from typer.testing import CliRunner

from soapstone.cli.main import app
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError, InputWarning
from tests.support.commands import write_job_file


def list_warnings(directory, settings):
    with warnings.catch_warnings(record=True, action="always") as records:
        resolve_job(write_job_file(directory, **{"steps": 12} | settings))
    return [str(record.message) for record in records if record.category is InputWarning]


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"optimizer": {"warmup_steps": 4, "decay_steps": 12}}, "decay_steps = 12: only 8 steps"),
        ({"optimizer": {"schedule": "wsd", "decay_steps": 99}}, "decay_steps = 99: .*takes all"),
        ({"optimizer": {"schedule": "constant", "decay_steps": 4}}, "decay_steps = 4: .*never"),
        ({"optimizer": {"schedule": "constant", "min_learning_rate": 1e-5}}, "min_learning_rate"),
        ({"optimizer": {"decay_steps": 4}}, "steps 5 to 12 have learning rate 0"),
        ({"optimizer": {"warmup_steps": 48}}, "warmup_steps = 48: .* 25% of learning_rate"),
        ({"checkpoint": {"keep_every": 13}}, "keep_every = 13: .*only the last"),
        ({"checkpoint": {"keep_every": 2, "keep_latest": 0}}, "keep_latest = 0"),
        ({"checkpoint": {"keep_latest": 5}}, "keep_latest = 5: keep_every defaults to 100"),
        ({"checkpoint": {"keep_every": 1}, "steps": 154}, "latest 64 of these 154"),
        ({"data": {"eos_token_id": 0}}, "eos_token_id = 0: .*concatenate"),
    ],
)
def test_ineffective_key_is_reported(tmp_path, settings, expected):
    (message,) = list_warnings(tmp_path, settings)
    assert re.search(expected, message)


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"optimizer": {"warmup_steps": 4, "decay_steps": 8}},
        {"optimizer": {"schedule": "wsd", "decay_steps": 3}},
        {"optimizer": {"decay_steps": 4, "min_learning_rate": 1e-5}},
        {"checkpoint": {"keep_every": 4, "keep_latest": 2}},
    ],
)
def test_effective_keys_are_not_reported(tmp_path, settings):
    assert list_warnings(tmp_path, settings) == []


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ("plan job.toml --address 127.0.0.1:1 --nodes 3", "--address excludes --nodes"),
        ("plan job.toml --address 127.0.0.1:1 --cluster c.toml", "--cluster excludes --address"),
        ("plan job.toml --cluster c.toml --cores-per-node 1", "excludes --cores-per-node"),
        ("train job.toml --output out --address 127.0.0.1:1", "--address requires --resume-from"),
        ("controller --directory out --etcd-prefix /a/", "--etcd-prefix requires --etcd"),
        ("controller --directory out --etcd x --etcd-user a", "--etcd-password-file"),
        ("local --directory out --port 65535 --controllers 3", "--port 65535"),
    ],
)
def test_ineffective_option_is_refused(tmp_path, monkeypatch, line, expected):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InputError, match=expected):
        CliRunner().invoke(app, line.split(), catch_exceptions=False)
    assert not list(tmp_path.iterdir())


def test_plan_says_that_it_ignores_the_address_of_the_environment(tmp_path):
    arguments = ["plan", str(write_job_file(tmp_path)), "--nodes", "2"]
    with pytest.warns(InputWarning, match="--nodes plans for this machine"):
        result = CliRunner().invoke(app, arguments, env={"SOAPSTONE_ADDRESS": "127.0.0.1:1"})
    assert result.exit_code == 0
