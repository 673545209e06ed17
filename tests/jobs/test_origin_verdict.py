"""`train` and `reference` read the verdicts on the steps that their job descends from."""

import warnings
from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.cli import origin
from soapstone.cli.connection import TOKEN_VARIABLE
from soapstone.cli.save_owner import record_save_owner
from soapstone.client import ClusterUnavailableError
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import InputError, InputWarning
from soapstone.spec.job import MAX_ANCESTOR_COUNT, Ancestor, InitialState
from tests.support.controllers import TOKEN
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


@pytest.fixture
def controller(tmp_path, monkeypatch):
    monkeypatch.setenv(TOKEN_VARIABLE, TOKEN)
    with ThreadedController(tmp_path) as controller, warnings.catch_warnings():
        warnings.simplefilter("error", InputWarning)
        yield controller


def create_source(controller, **verdict):
    """Return step 5 of a cancelled job whose record has the fields `verdict`."""
    job_id = controller.client.submit_job(build_job())
    controller.call_in_loop(lambda active: active.coordinator.jobs[job_id].writer.update(**verdict))
    return Ancestor(job_id, 5, controller.client.cancel_job(job_id).submitted_at)


def build_resumed_job(*ancestors):
    state = InitialState((), (), (), "0", ancestors=ancestors)
    return replace(build_job(start_step=5), initial_state=state)


def check_verdict(address, reference, *ancestors, directory=None):
    job = build_resumed_job(*ancestors)
    origin.OriginOptions(reference, None, address, None).check_verdict(job, directory)


def record_origin(path, reference):
    directory = OutputDirectory(path)
    origin.OriginOptions(reference, None, None, None).record_origin(directory)
    return directory


@pytest.mark.parametrize("is_deleted", [False, True])
def test_only_a_wrong_step_of_the_same_job_is_refused(controller, is_deleted):
    source = create_source(controller, wrong_step=5)
    if is_deleted:
        controller.client.delete_job(source.job_id)
    for ancestors in ([source], []):  # An earlier release has recorded none.
        with pytest.raises(InputError, match="first wrong step is step 5"):
            check_verdict(controller.address, source.job_id, *ancestors)
    check_verdict(controller.address, source.job_id, replace(source, step=4))
    check_verdict(controller.address, source.job_id, replace(source, submitted_at=1.0))


def test_any_account_gets_the_verdict_on_the_oldest_of_many_ancestors(controller, monkeypatch):
    source = create_source(controller, wrong_step=3)
    monkeypatch.setenv(TOKEN_VARIABLE, controller.client.add_user("reader"))
    others = [
        Ancestor(f"job-{index:012x}", 10**11, source.submitted_at, source.submitted_at)
        for index in range(MAX_ANCESTOR_COUNT - 1)
    ]
    check_verdict(controller.address, None, *others)
    with pytest.raises(InputError, match="first wrong step is step 3"):
        check_verdict(controller.address, None, source, *others)


def test_a_deleted_source_without_a_verdict_stops_nothing(controller):
    source = create_source(controller)
    controller.client.delete_job(source.job_id)
    check_verdict(controller.address, source.job_id, source)
    assert controller.client.get_verdict([source]).error is None


def test_a_suspect_step_of_a_deleted_source_gives_a_warning(controller):
    source = create_source(controller, suspect_steps=(2, 9))
    controller.client.delete_job(source.job_id)
    with pytest.warns(InputWarning, match="steps 2 to 5 may be wrong"):
        check_verdict(controller.address, source.job_id, source)


@pytest.mark.parametrize("error", [ClusterUnavailableError("no answer"), InputError("404")])
def test_a_failed_request_gives_a_warning(monkeypatch, error):
    client = Mock(**{"get_verdict.side_effect": error})
    monkeypatch.setattr(origin, "create_client", lambda *_: client)
    with pytest.warns(InputWarning, match=f"without the verdicts .*: {error}"):
        check_verdict("cluster", "job-1", Ancestor("job-1", 5))


def test_a_job_id_without_an_address_is_refused():
    with pytest.raises(InputError, match="no cluster given"):
        check_verdict(None, "job-1", Ancestor("job-1", 5))


@pytest.mark.parametrize("token", ["", "revoked"])
def test_only_a_job_id_needs_a_valid_token(controller, monkeypatch, token):
    source = create_source(controller, wrong_step=3)
    monkeypatch.setenv(TOKEN_VARIABLE, token)
    with pytest.raises(InputError, match=r"(?i)token"):
        check_verdict(controller.address, source.job_id, source)
    with pytest.warns(InputWarning, match="without the verdicts"):
        check_verdict(controller.address, None, source)


def test_a_job_without_ancestors_sends_no_request(monkeypatch):
    monkeypatch.setattr(origin, "create_client", create_client := Mock())
    origin.OriginOptions(None, None, "cluster", None).check_verdict(build_job())
    create_client.assert_not_called()


def test_a_recorded_job_id_needs_an_address_and_a_valid_token(controller, tmp_path, monkeypatch):
    source = create_source(controller, wrong_step=3)
    (tmp_path / "child").mkdir()
    directory = record_origin(tmp_path / "child", source.job_id)
    with pytest.raises(InputError, match="first wrong step is step 3"):
        check_verdict(controller.address, None, directory=directory)
    with pytest.raises(InputError, match=f"--resume-from {source.job_id} .*no cluster given"):
        check_verdict(None, None, source, directory=directory)
    monkeypatch.setenv(TOKEN_VARIABLE, "revoked")
    with pytest.raises(InputError, match="Repeat the command with valid credentials"):
        check_verdict(controller.address, None, source, directory=directory)


def test_the_record_of_a_replaced_job_needs_no_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(origin, "create_client", create_client := Mock())
    directory = record_origin(tmp_path, "job-0123456789ab")
    origin.OriginOptions(None, None, None, None).check_verdict(build_job(), directory)
    create_client.assert_not_called()


def test_a_deleted_origin_directory_is_no_job_id(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "job-1").mkdir()
    directory = record_origin(tmp_path, "job-1")
    (tmp_path / "job-1").rmdir()
    job = build_resumed_job(Ancestor("job-0123456789ab", 5))
    options = origin.OriginOptions("job-1", None, None, None)
    with pytest.warns(InputWarning, match="continuing from the stored state.*/job-1"):
        options.check_same_origin(directory, job)
    options.check_verdict(job, directory)


@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.parametrize("root", ["run/saves", "backups/saves"])
def test_a_save_gets_the_verdict_of_its_directory(
    controller, tmp_path, monkeypatch, is_linked, root
):
    source = create_source(controller, wrong_step=5)
    directory = OutputDirectory(tmp_path.resolve() / "run")
    reference = tmp_path / root / source.job_id / "step-5"
    reference.mkdir(parents=True)
    if root != "run/saves":
        record_save_owner(directory, str(tmp_path / root), source.job_id)
    directory.state_path.mkdir(parents=True)
    directory.job_path.touch()
    if is_linked:
        (tmp_path / "link").symlink_to(reference)
        reference = tmp_path / "link"
    open_job = Mock(return_value=nullcontext((controller.client, source.job_id)))
    monkeypatch.setattr(origin, "open_job", open_job)
    with pytest.raises(InputError, match="first wrong step is step 5"):
        check_verdict(None, str(reference), source)
    open_job.assert_called_once_with(str(directory.path), None, None)
