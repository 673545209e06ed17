"""Job files are read as people save them, and each mistake gets one precise message."""

import pytest

from soapstone.spec.errors import InputError
from tests.support.commands import read_job_file

JOB = """\
seed = 1
steps = 1000

[model]
config = "config.json"

[data]
paths = ["tokens/*.bin"]
sequence_length = 512

[training]
global_batch_size = 32

[optimizer]
learning_rate = 3e-4
betas = [0.9, 0.99]
"""


def read_text(directory, text=JOB, overrides=()):
    path = directory / "job.toml"
    path.write_bytes(text.encode())
    return read_job_file(path, overrides)


def test_values_and_defaults(tmp_path):
    file = read_text(tmp_path)
    assert (file.seed, file.steps, file.data.paths) == (1, 1000, ["tokens/*.bin"])
    assert file.optimizer.betas == (0.9, 0.99)
    assert (file.data.packing, file.training.precision) == ("concatenate", "fp32")


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + JOB,
        JOB.replace("\n", "\r\n"),
        JOB.replace("1000", "1e3"),
        JOB.replace("3e-4", '"3e-4"'),
        JOB.replace('["tokens/*.bin"]', '"tokens/*.bin"'),
    ],
)
def test_equivalent_spellings(tmp_path, text):
    assert read_text(tmp_path, text) == read_text(tmp_path)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("learning_rate", "learning_rte", "nearest valid key is optimizer.learning_rate"),
        ("global_batch_size = 32", "batch_size = 32", "key is training.global_batch_size"),
        ("[training]", "[training]\nsteps = 5", "training.steps = 5: unknown key"),
        ("[training]", "[training]\nweight_decay = 0", "key is optimizer.weight_decay"),
        ("[optimizer]", "[optimiser]", "nearest valid key is optimizer"),
        ("3e-4", "-1.0", "optimizer.learning_rate = -1.0: expected float >= 0"),
        ("3e-4", "inf", "expected a finite number"),
        ("3e-4", "nan", "optimizer.learning_rate = NaN"),
        ("0.99", "1.0", "optimizer.betas = [0.9, 1.0]: expected float < 1"),
        ("512", "0", "data.sequence_length = 0: expected int >= 1"),
        ("512", "1.5", "data.sequence_length = 1.5: expected int"),
        ("512", "true", "data.sequence_length = true: expected int"),
        ("512", "2020-01-01", 'data.sequence_length = "2020-01-01": expected int'),
        (
            "[training]",
            '[training]\nprecision = "fp16"',
            '"fp16": expected one of fp32, bf16, int8',
        ),
        ("sequence_length = 512", "", "required key data.sequence_length is missing"),
        ("steps = 1000", "", "exactly one of steps, tokens, epochs; found none"),
        ("seed = 1", "epochs = 2", "found steps = 1000 and epochs = 2"),
        ("seed = 1", "resources = 3", "resources = 3: expected a table"),
        ("[model]", '[model]\ninit_from = "a"', "exactly one of model.config, model.init_from"),
        ("[training]", "[training]\nvalidate_every = 5", "requires data.validation_paths"),
        ("[optimizer]", "[optimizer]\nmin_learning_rate = 1", "exceeds optimizer.learning_rate"),
        ("[model]", "[resources]\ntime_limit = 5\n[model]", "expected a duration with a unit"),
        ("seed = 1", "seed = ", "invalid TOML"),
        ("steps = 1000", "steps =\xa01000", r"line 2, column 8): 'steps =\xa01000'"),
    ],
)
def test_mistakes_name_file_key_and_value(tmp_path, old, new, expected):
    with pytest.raises(InputError) as raised:
        read_text(tmp_path, JOB.replace(old, new))
    assert str(raised.value).startswith(f"{tmp_path / 'job.toml'}: ")
    assert expected in str(raised.value)


def test_unreadable_files(tmp_path):
    with pytest.raises(InputError, match=r"job\.toml: cannot read the file: No such file"):
        read_job_file(tmp_path / "job.toml")
    (tmp_path / "job.toml").write_bytes(JOB.encode("utf-16"))
    with pytest.raises(InputError, match="save it as UTF-8"):
        read_job_file(tmp_path / "job.toml")


def test_overrides(tmp_path):
    overrides = [
        "optimizer.betas=[0.5, 0.6]",
        "optimizer.schedule=wsd",
        "optimizer.learning_rate=",
        "resources.time_limit=1.5h",
        "epochs=3",
    ]
    file = read_text(tmp_path, JOB.replace("3e-4", "1"), overrides)
    assert (file.optimizer.betas, file.optimizer.schedule) == ((0.5, 0.6), "wsd")
    assert file.optimizer.learning_rate == 3e-4
    assert (file.resources.time_limit, file.steps, file.epochs) == (5400, None, 3)


@pytest.mark.parametrize(
    ("override", "expected"),
    [
        ("steps", "expected key=value"),
        ("seed.x=1", "seed is not a table"),
        ("steps=0", r"steps = 0 \(from --set\)"),
        ("learning_rate=1", "nearest valid key is optimizer.learning_rate"),
    ],
)
def test_invalid_overrides(tmp_path, override, expected):
    with pytest.raises(InputError, match=expected):
        read_text(tmp_path, JOB, [override])
