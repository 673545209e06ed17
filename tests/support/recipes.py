"""Job files with weighted sources on generated token files."""

import msgspec

from soapstone.jobs.compare import list_changes
from soapstone.jobs.continuation import is_continuation
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import Job
from soapstone.spec.job_checks import check_job_values
from tests.support.commands import write_job_file
from tests.support.jobs import EOS_TOKEN_ID, generate_tokens

TOKEN_COUNTS = {"web-0": 1500, "web-1": 1061, "math": 700, "code": 417, "books": 513}
SOURCES = {
    "web": {"paths": ["web-[0-9].bin"], "weight": 6},
    "math": {"paths": ["math.bin"], "weight": 3, "packing": "document"},
    "code": {"paths": ["code.bin"], "dtype": "uint32"},
}
SOURCES["math"]["eos_token_id"] = EOS_TOKEN_ID
VALIDATED_SOURCES = {
    name: table | {"validation_paths": [f"{table['paths'][0][:-4]}-validation.bin"]}
    for name, table in SOURCES.items()
}
PHASES = [
    {"start_step": 3, "global_batch_size": 19},
    {"start_step": 5, "weights": {"web": 0, "code": 4}},
    {"start_step": 6, "weights": {"web": 1}, "global_batch_size": 3},
]
PLAIN_DATA = {"paths": ["web-[0-9].bin"]}


def write_recipe(directory, sources=SOURCES, *, data=None, **settings):
    """Write a job on `sources`, which are tables by name, and the files of TOKEN_COUNTS."""
    tables = [{"name": name, **table} for name, table in sources.items()]
    data = ({"paths": [], "sources": tables} if tables else {}) | (data or {})
    path = write_job_file(directory, token_count=100, data=data, **settings)
    for seed, (name, token_count) in enumerate(TOKEN_COUNTS.items()):
        if not (directory / f"{name}.bin").exists():
            dtype = "uint32" if name == "code" else "uint16"
            tokens = generate_tokens(token_count + 200, 101, seed).astype(dtype)
            tokens[:token_count].tofile(directory / f"{name}.bin")
            tokens[token_count:].tofile(directory / f"{name}-validation.bin")
    return path


def resolve_recipe(directory, sources=SOURCES, *overrides, origin=None, **settings):
    """Return the job as a node decodes it, after checking that `train` can resume it."""
    path = write_recipe(directory, sources, **settings)
    job = resolve_job(path, overrides, origin=origin, continues_epoch=True)
    assert origin is None or is_continuation(job, origin[0])
    job = msgspec.json.decode(msgspec.json.encode(job), type=Job)
    check_job_values(job)
    repeated = resolve_job(path, overrides, previous=job)
    assert list_changes(job, repeated) == []
    assert compute_job_fingerprint(repeated) == compute_job_fingerprint(job)
    return job
