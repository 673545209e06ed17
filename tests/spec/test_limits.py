"""Input past a limit gets a message quickly, from a file, an override or the API."""

import errno
import fcntl
import os

import pytest
from msgspec.structs import replace

from soapstone.cli.options import build_planning
from soapstone.client import Client, http
from soapstone.data import parallel
from soapstone.data.reader import SampleReader
from soapstone.jobs.resolve import resolve_job
from soapstone.models.build import build_graph
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.cluster_file import read_cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job_checks import check_job_values
from soapstone.storage.identity import lock_directory
from tests.support.commands import read_job_file, write_job_file

CLUSTER = """[[nodes]]
count = 2
cores = 4
memory = "8GB"
gflops_per_core = 50
network_gbit_s = 10
disk_write_mb_s = 500
disk = "1TB"
"""


def read_plan(path):
    return build_planning(None, 0, path)


@pytest.mark.parametrize("read", [read_job_file, read_cluster, read_plan])
def test_200_gb_file_is_refused(tmp_path, read):
    path = tmp_path / "sparse"
    path.touch()
    os.truncate(path, 200 * 10**9)
    with pytest.raises(InputError, match="sparse: the file exceeds the limit"):
        read(path)


@pytest.mark.parametrize("read", [read_job_file, read_cluster])
@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("a = " + "[" * 5000 + "]" * 5000, "nested more than 32"),
        ("a = " + "[" * 200 + "]" * 200, "nested more than 32"),
        ("a = " + "{a = " * 5000 + "1" + "}" * 5000, "nested more than 32"),
        ("a." * 200_000 + "a = 1", "nested more than 32"),
        ("[" + '"a" . ' * 200_000 + "a]", "nested more than 32"),
        ("seed = " + "9" * 5000, "seed = 999.*exceeds 64 bits"),
        ("seed = 0x" + "f" * 5000, "seed: the integer exceeds 64 bits"),
    ],
    ids=lambda value: value[:12],
)
def test_extreme_toml_is_refused(tmp_path, read, text, expected):
    (tmp_path / "a.toml").write_text(text)
    with pytest.raises(InputError, match=f"a.toml.*{expected}"):
        read(tmp_path / "a.toml")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('{"predicted": {"a": ' + "[" * 100_000, "recursion"),
        ('{"strategy": {"stages": [{"splits": [{"recomptue": true}]}]}}', "recomptue"),
    ],
    ids=["nested", "misspelled"],
)
def test_invalid_plan_is_refused(tmp_path, text, expected):
    (tmp_path / "plan.json").write_text(text)
    with pytest.raises(InputError, match=f"plan.json.*{expected}"):
        read_plan(tmp_path / "plan.json")


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("8GB", "99999999PB", "memory.*at most"),
        ("= 50\n", "= 1e-320\n", "gflops_per_core"),
        ("cores = 4", f"cores = {2**62}", "cores"),
        ("count = 2", "count = 100000", "200000 nodes"),
    ],
)
def test_extreme_cluster_is_refused(tmp_path, old, new, expected):
    (tmp_path / "cluster.toml").write_text(2 * CLUSTER.replace(old, new))
    with pytest.raises(InputError, match=expected):
        read_cluster(tmp_path / "cluster.toml")


@pytest.mark.parametrize(
    ("override", "expected"),
    [
        ("seed=" + "9" * 5000, "seed.*64 bits"),
        ("seed=" + "[" * 5000, "seed.*nested"),
        ("a." * 5000 + "a=1", "expected key=value"),
        ("checkpoint.keep_latest=154", "keep_latest = 154: expected at most 64"),
        ("resources.time_limit=" + "9" * 30 + "w", "time_limit.*at most"),
        ('data.paths=["a\\u0000"]', "null character"),
    ],
    ids=lambda value: value[:12],
)
def test_extreme_override_is_refused(tmp_path, override, expected):
    with pytest.raises(InputError, match=expected):
        read_job_file(write_job_file(tmp_path), [override])


@pytest.mark.parametrize(
    ("config", "expected"),
    [
        ({"num_hidden_layers": 10**6}, "num_hidden_layers = 1000000 exceeds"),
        ({"intermediate_size": 2**30}, "intermediate size 1073741824 over feature_block"),
        ({"_x": 2**64}, "_x = 18446744073709551616"),
    ],
)
def test_extreme_model_is_refused(tmp_path, config, expected):
    with pytest.raises(InputError, match=expected):
        build_graph(resolve_job(write_job_file(tmp_path, config=config)))


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("global_batch_size", 0),
        ("token_block", 0),
        ("feature_block", 3),
        ("validate_every", 0),
        ("seed", -1),
        ("start_position", -1),
        ("stop_position", 1),
        ("data.sample_count", 0),
        ("data.sequence_length", 0),
        ("validation.mean_sample_tokens", 0.0),
        ("resources.priority", 10**6),
    ],
)
def test_edited_job_has_the_limits_of_a_job_file(tmp_path, key, value):
    job = resolve_job(write_job_file(tmp_path))
    job = replace(job, validation=job.data)
    check_job_values(job)
    table, _, name = key.rpartition(".")
    change = {table: replace(getattr(job, table), **{name: value})} if table else {name: value}
    with pytest.raises(InputError, match=f"{key} = {value}"):
        check_job_values(replace(job, **change))


def test_latin_1_directory_is_named(tmp_path):
    job_path = write_job_file(tmp_path / os.fsdecode(b"caf\xe9"))
    with pytest.raises(InputError, match=r"caf\\udce9.*UTF-8"):
        resolve_job(job_path)


@pytest.mark.parametrize("lock", [lock_directory, lambda path: OutputDirectory(path).__enter__()])
def test_file_system_without_locks_is_named(tmp_path, monkeypatch, lock):
    def refuse_lock(*_):
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))

    monkeypatch.setattr(fcntl, "flock", refuse_lock)
    with pytest.raises(InputError, match=r"lustre: cannot lock.*flock"):
        lock(tmp_path / "lustre")


def test_reading_in_processes_needs_no_shared_memory(monkeypatch):
    def refuse_semaphore(*_, **__):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    monkeypatch.setattr("multiprocessing.synchronize.SemLock.__init__", refuse_semaphore)
    assert list(parallel.map_in_processes(abs, [-1], 2)) == [1]


@pytest.mark.parametrize("change", [{"seed": 10**5000}, {"name": "caf\udce9"}])
def test_the_client_refuses_a_job_that_json_cannot_encode(tmp_path, monkeypatch, change):
    monkeypatch.setattr(http, "fetch_response", lambda *_: pytest.fail("the job was sent"))
    job = replace(resolve_job(write_job_file(tmp_path)), **change)
    with pytest.raises(InputError, match="cannot encode"):
        Client("http://127.0.0.1:1", "token").submit_job(job)


@pytest.mark.parametrize("packing", ["concatenate", "document"])
def test_a_job_without_token_files_is_an_input_error(tmp_path, packing):
    dataset = resolve_job(write_job_file(tmp_path), reads_data=False).data
    with pytest.raises(InputError, match=r"sample_count = 1 exceeds .* 0 token file"):
        SampleReader(replace(dataset, packing=packing)).read_tokens(0)
