"""For every setting of the data, `eval` of a job on its validation files gives the logged loss."""

import json
import random
import shutil
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from soapstone.cli import evaluate
from soapstone.jobs.resolve import resolve_job
from soapstone.outputs import export
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import InputError
from tests.support.commands import write_job_file
from tests.support.token_files import write_megatron

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")

JOB_ID = "job-0123456789ab"


@pytest.fixture(autouse=True)
def enter_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_source(generator, name):
    """Write the files of a source with random formats and masks, and return its table."""
    arrays = np.random.default_rng(generator.getrandbits(32))
    eos_token_id = generator.randrange(1, 4)
    dtype = generator.choice(["uint16", "uint32"])
    paths = [f"data/{name}-{suffix}.bin" for suffix in ("train", "b", "a")]
    for path in paths:
        sizes = arrays.integers(3, 40, 8)
        documents = [np.append(arrays.integers(4, 90, size), eos_token_id) for size in sizes]
        if generator.random() < 0.5:
            write_megatron(Path(path), documents, "uint16")
        else:
            np.concatenate(documents).astype(dtype).tofile(path)
        if generator.random() < 0.6:
            (arrays.random(sum(map(len, documents))) < 0.5).tofile(f"{path}.loss")
    return {
        "paths": paths[:1],
        "validation_paths": paths[1 : generator.choice([2, 3])],
        "dtype": dtype,
        "packing": generator.choice(["concatenate", "document"]),
        "eos_token_id": eos_token_id,
        "loss_masks": generator.random() < 0.6,
    }


def generate_job(seed, source_count):
    generator = random.Random(seed)
    Path("data").mkdir()
    sources = [{"name": name} | write_source(generator, name) for name in "xyz"[:source_count]]
    data = {"paths": [], "sources": sources} if sources else write_source(generator, "only")
    if seed % 8 in (5, 6):  # The sources share the validation files of `[data]`.
        data |= write_source(generator, "shared") | {"paths": []}
        for source in sources[: seed % 8 - 4]:
            del source["validation_paths"]
    data |= {"sequence_length": generator.choice([16, 24])}
    data |= {"document_attention": generator.random() < 0.5}
    training = {
        "precision": generator.choice(["fp32", "bf16"]),
        "z_loss": generator.choice([0, 0.1]),
    }
    training |= generator.choice([{}, {"validation_samples": 3}])
    return resolve_job(write_job_file(".", steps=1, data=data, training=training))


@pytest.fixture
def train_job(monkeypatch, capsys):
    """Return a function that trains a job, and returns its metrics and an evaluator."""

    def train(job):
        trainer = ReferenceTrainer(job, 1)
        metrics, _ = trainer.run_step(1)

        def load_weights(_, targets):
            for number, target in targets.items():
                target[:] = trainer.states[number].weights.reshape(-1)

        pinned = SimpleNamespace(job=job, step=1, load_weights=load_weights)
        monkeypatch.setattr(evaluate, "open_job", lambda *_: nullcontext((None, JOB_ID)))
        monkeypatch.setattr(evaluate, "count_usable_cpus", lambda: 1)
        monkeypatch.setattr(export, "PinnedStep", lambda *_: nullcontext(pinned))

        def evaluate_loss(patterns, **options):
            evaluate.run_eval(JOB_ID, patterns, as_json=True, **options)
            return json.loads(capsys.readouterr().out)["loss"]

        return metrics, evaluate_loss

    return train


@pytest.mark.parametrize("seed", range(24))
def test_eval_on_the_validation_files_equals_the_logged_loss(train_job, seed):
    job = generate_job(seed, source_count=seed % 4)
    assert bool(job.validation.parts) == bool(job.data.parts)  # Stored fingerprints have this.
    metrics, evaluate_loss = train_job(job)
    urls = [item.file.url for item in job.validation.files]
    assert evaluate_loss(sorted(urls)) == metrics.validation_loss
    for part, loss in zip(job.validation.parts, metrics.validation_losses, strict=False):
        assert evaluate_loss(urls[part.start_file : part.stop_file]) == loss
    shutil.move("data", "moved")
    for item in job.validation.files:
        mask_path = Path("moved", f"{Path(item.file.url).name}.loss")
        if not mask_path.exists():  # The job has not read a mask that appears later.
            (np.arange(item.token_count) % 2 == 0).tofile(mask_path)
    assert evaluate_loss([f"moved/{Path(url).name}" for url in urls]) == metrics.validation_loss


def test_eval_refuses_files_whose_settings_it_cannot_know(train_job):
    Path("data").mkdir()
    settings = {"x": "concatenate", "y": "document"}
    sources = [{"name": n, "paths": [f"data/{n}.bin"], "packing": settings[n]} for n in settings]
    for number, name in enumerate("xyz"):
        write_megatron(Path(f"data/{name}.bin"), [np.arange(40) + number] * 2)
    np.ones(80, bool).tofile("data/y.bin.loss")
    job = resolve_job(write_job_file(".", steps=1, data={"paths": [], "sources": sources}))
    _, evaluate_loss = train_job(job)
    with pytest.raises(InputError, match="pass --packing"):
        evaluate_loss(["data/z.bin"])
    assert evaluate_loss(["data/z.bin"], packing="document") > 0
    loss = evaluate_loss(["data/y.bin"])
    Path("data/y.bin.loss").unlink()
    with pytest.raises(InputError, match=r"y\.bin has no loss mask.*--no-loss-masks"):
        evaluate_loss(["data/y.bin"])
    assert evaluate_loss(["data/y.bin"], uses_masks=False) == loss


def test_a_directory_of_results_is_no_hub_id():
    Path("gpt2").mkdir()
    Path("gpt2/job.json").write_text("{}")
    with pytest.raises(InputError, match=r"name the job's id, or its model .*gpt2/model"):
        evaluate.run_eval("gpt2", ["a.bin"])


def test_another_file_at_the_path_of_the_jobs_has_its_own_mask(train_job):
    write_megatron(Path("valid.bin"), [np.arange(80)])
    job = resolve_job(write_job_file(".", steps=1, data={"validation_paths": ["valid.bin"]}))
    _, evaluate_loss = train_job(job)
    for name in ("valid.bin", "other.bin"):
        write_megatron(Path(name), [np.arange(80)[::-1]])
        (np.arange(80) < 20).tofile(f"{name}.loss")
    assert evaluate_loss(["valid.bin"]) == evaluate_loss(["other.bin"])


@pytest.mark.parametrize("unmasked_name", ["x", "y"])
def test_sources_that_share_a_validation_file_keep_their_own_masks(train_job, unmasked_name):
    for number, name in enumerate(("x", "y", "valid")):
        write_megatron(Path(f"{name}.bin"), [np.arange(80) + number])
        (np.arange(80) % 4 == 0).tofile(f"{name}.bin.loss")
    shared = {"validation_paths": ["valid.bin"]}
    sources = [
        {"name": name, "paths": [f"{name}.bin"], "loss_masks": name != unmasked_name, **shared}
        for name in "xy"
    ]
    job = resolve_job(write_job_file(".", steps=1, data={"paths": [], "sources": sources}))
    metrics, evaluate_loss = train_job(job)
    assert evaluate_loss(["valid.bin"]) == metrics.validation_loss
