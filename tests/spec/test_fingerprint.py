import msgspec
from msgspec.structs import asdict, replace

from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import Dataset, InitialState, InputFile, Job, Model, Segment, TokenFile

FILE = InputFile("/data/a.bin", 100, "f1", "v1", "c1")
TOKEN_FILES = (
    TokenFile(FILE, "uint16", 0, 50),
    TokenFile(FILE, "uint16", 0, 50, FILE, (Segment(3, 4),)),
)
DATASET = Dataset(TOKEN_FILES, 8, "document", 0, 64, 12, 8, 7.5)
MINIMAL_JOB = Job(
    name="job",
    seed=1,
    last_step=9,
    model=Model({"model_type": "llama", "url": "u", "x": [{"fingerprint": 1, "version": 2}]}),
    data=DATASET,
    global_batch_size=4,
    token_block=8,
    feature_block=16,
    arithmetic_version=1,
)
RESUMED_JOB = replace(
    MINIMAL_JOB,
    model=Model({"model_type": "gpt2"}, (FILE,), "bytes"),
    precision="bf16",
    start_step=3,
    start_position=12,
    stop_position=36,
    initial_state=InitialState((FILE,), (FILE,), (FILE,), "d"),
    validation=DATASET,
    validate_every=2,
)


def test_fingerprints_equal_those_of_metadata_version_1():
    assert compute_job_fingerprint(MINIMAL_JOB) == "a48bf830604c5e3ca76f74dd00142768"
    assert compute_job_fingerprint(RESUMED_JOB) == "f98473e6beb5873baaeaf299f44bf2d8"


def test_new_field_counts_only_if_it_differs_from_its_default():
    class ExtendedJob(Job, frozen=True, kw_only=True):
        new_factor: float = 0.0
        new_steps: list[int] = msgspec.field(default_factory=list)

    job = ExtendedJob(**asdict(MINIMAL_JOB))
    expected = compute_job_fingerprint(MINIMAL_JOB)
    assert compute_job_fingerprint(job) == expected
    assert compute_job_fingerprint(replace(job, new_factor=0.5)) != expected
    assert compute_job_fingerprint(replace(job, new_steps=[1])) != expected
