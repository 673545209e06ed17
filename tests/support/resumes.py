"""A corpus for chains of resumes, whose ids show which tokens a job trains."""

import json

import msgspec
import numpy as np

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.continuation import is_continuation
from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.resume_report import describe_resume
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import Job
from soapstone.spec.job_checks import check_job_values
from soapstone.spec.mode import Mode
from tests.support.commands import write_job_file

FILE_NAMES = ["a", "b", "c", "d"]
FILE_ID_COUNT = 8000
EOS_TOKEN_ID = 3


class Corpus:
    """Token files in which each id occurs once, so an id tells where a token is from.

    Only `EOS_TOKEN_ID` is in every file, in place of its fourth id.
    """

    def __init__(self, directory):
        self.directory = directory
        self.job_path = write_job_file(
            directory, config={"vocab_size": 32000}, data={"sequence_length": 8}
        )
        for name in FILE_NAMES:
            self.write_file(name, 2000)

    def write_file(self, name, token_count, file_name=None):
        tokens = FILE_NAMES.index(name) * FILE_ID_COUNT + np.arange(token_count, dtype=np.uint16)
        tokens[EOS_TOKEN_ID] = EOS_TOKEN_ID
        tokens.tofile(self.directory / f"{file_name or name}.bin")

    def resolve_job(self, sources, *overrides, **options):
        """Return the job of `sources`, which has one letter for each file. `""` is `data.paths`."""
        paths = {name: json.dumps([f"{n}.bin" for n in files]) for name, files in sources.items()}
        tables = ", ".join(f'{{name = "{name}", paths = {value}}}' for name, value in paths.items())
        overrides += (f"data.paths={paths.get('', [])}",)
        overrides += () if "" in paths else (f"data.sources=[{tables}]",)
        if not any(item.startswith("epochs") for item in overrides):
            overrides += ("steps=1000",)
        job = resolve_job(self.job_path, overrides, **options)
        job = msgspec.json.decode(msgspec.json.encode(job), type=Job)
        check_job_values(job)
        rerun = resolve_job(self.job_path, overrides, previous=job)
        assert compute_job_fingerprint(rerun) == compute_job_fingerprint(job)
        if "origin" in options:
            describe_resume(job, options["origin"][0])
            assert is_continuation(job, options["origin"][0])
        return job


def read_targets(job, last_step):
    """Return the (logged epoch, id) of each target token up to `last_step`. See `restore_ids`."""
    schedule = SampleSchedule(job)
    steps = schedule.get_steps(range(job.start_step + 1, last_step + 1))
    samples = [sample for step in steps for sample in step]
    contents = JobReader(job, Mode.TRAINING).read_samples(samples)
    return [
        (label[0], token)
        for label, (_, _, tokens, *_) in zip(schedule.list_labels(samples), contents, strict=True)
        for token in restore_ids(tokens)[1:]
    ]


def restore_ids(tokens):
    """Return the ids of a sample, with the id that each `EOS_TOKEN_ID` has replaced."""
    ids = tokens.tolist()
    return [ids[n - 1] + 1 if n and token == EOS_TOKEN_ID else token for n, token in enumerate(ids)]
