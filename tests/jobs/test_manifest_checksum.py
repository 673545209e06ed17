"""A resume refuses a backup whose `state.json` has changed."""

import json

import pytest

from soapstone.jobs.backup import read_backup
from soapstone.spec.errors import InputError
from tests.support.checkpoints import write_constant_backup
from tests.support.jobs import build_tiny_job


@pytest.fixture
def path(tmp_path):
    job = build_tiny_job(tmp_path, start_position=12)
    return write_constant_backup(job, tmp_path / "backup") / "state.json"


@pytest.mark.parametrize("key", ["start_position", "seed", "step", "gradient_exponent"])
def test_a_flipped_digit_is_refused(path, key):
    content = bytearray(path.read_bytes())
    content[content.index(f'"{key}": '.encode()) + len(key) + 4] ^= 8
    path.write_bytes(content)
    with pytest.raises(InputError, match=r"state\.json has changed since it was written"):
        read_backup(path.parent)


@pytest.mark.parametrize("fields", [{"writer_nodes": ["node"]}, {"checksum": None}])
def test_another_layout_an_added_writer_and_an_earlier_release_are_accepted(path, fields):
    expected = read_backup(path.parent)
    path.write_text(json.dumps(json.loads(path.read_text()) | fields, sort_keys=True))
    assert read_backup(path.parent) == expected
