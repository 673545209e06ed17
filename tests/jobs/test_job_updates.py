"""An update of a stored job applies as a whole, or is refused."""

import copy
import operator
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.cli.training import Training
from soapstone.client import Client, UpdateConflictError
from soapstone.models.attachments import collect_tokenizer
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.api import Planning, Specification
from soapstone.protocol.updates import ReadHistory
from soapstone.spec.errors import InputError
from tests.support.controllers import TOKEN
from tests.support.jobs import build_job_with_tokenizer, build_tiny_job
from tests.support.threaded_controller import ThreadedController


def rename_job(specification, name):
    return replace(specification, job=replace(specification.job, name=name))


def test_an_update_does_not_replace_a_stored_tokenizer_by_a_missing_one(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_job_with_tokenizer(tmp_path, b"stored"))
        job = build_job_with_tokenizer(tmp_path, b"resolved")
        (tmp_path / "tokenizer/tokenizer.model").write_bytes(b"edited")
        with pytest.raises(InputError, match="resolve it again"):
            client.modify_job(job_id, lambda old: replace(old, job=job))
        files = collect_tokenizer(client.get_job(job_id), client.read_attachment_block)
        assert files == {"tokenizer.model": b"stored"}


def test_a_lost_tokenizer_prevents_no_update_and_hides_no_conflict(tmp_path, monkeypatch):
    job = build_job_with_tokenizer(tmp_path, b"lost")
    (tmp_path / "tokenizer/tokenizer.model").unlink()
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        with monkeypatch.context() as patch:
            patch.setattr(Client, "_store_attachments", Mock(return_value=True))
            job_id = client.submit_job(job)
        stale = client.get_specification(job_id)
        Client(controller.address, TOKEN).modify_job(job_id, lambda old: rename_job(old, "first"))
        with pytest.raises(UpdateConflictError):
            client.update_job(job_id, rename_job(stale, "second"))
        assert client.get_status(job_id).name == "first"


def call_in_new_thread(function, *arguments):
    with ThreadPoolExecutor() as executor:
        return executor.submit(function, *arguments).result()


def raise_priority(specification):
    resources = replace(specification.job.resources, priority=5)
    return replace(specification, job=replace(specification.job, resources=resources))


def test_an_update_changes_only_its_own_keys(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_tiny_job(tmp_path))
        stale = client.get_specification(job_id)
        Client(controller.address, TOKEN).modify_job(job_id, lambda old: rename_job(old, "first"))
        client.update_job(job_id, raise_priority(copy.deepcopy(stale)))
        assert client.get_specification(job_id) == raise_priority(rename_job(stale, "first"))


@pytest.mark.parametrize("call", [operator.call, call_in_new_thread])
def test_an_update_does_not_undo_that_of_another_thread(tmp_path, call):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_tiny_job(tmp_path))
        stale = client.get_specification(job_id)
        call_in_new_thread(client.modify_job, job_id, lambda old: rename_job(old, "first"))
        with pytest.raises(UpdateConflictError, match=r"job\.name"):
            call(client.update_job, job_id, raise_priority(stale))
        assert client.get_status(job_id).name == "first"


def test_an_update_from_a_current_read_of_another_thread_applies(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_tiny_job(tmp_path))
        for name in ("first", "second", "third"):
            renamed = rename_job(client.get_specification(job_id), name)
            assert call_in_new_thread(client.update_job, job_id, renamed).name == name


@pytest.mark.parametrize("read_method", ["get_job", "get_specification"])
def test_a_later_read_does_not_validate_a_stale_specification(tmp_path, read_method):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_tiny_job(tmp_path))
        stale = client.get_specification(job_id)
        Client(controller.address, TOKEN).modify_job(job_id, lambda old: rename_job(old, "first"))
        getattr(client, read_method)(job_id)
        with pytest.raises(UpdateConflictError):
            client.update_job(job_id, raise_priority(stale))
        assert client.get_status(job_id).name == "first"
        assert client.modify_job(job_id, lambda _: rename_job(stale, "third")).name == "third"


def test_changed_planning_options_of_an_earlier_read_undo_no_update(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        other = Client(controller.address, TOKEN)
        job_id = client.submit_job(build_tiny_job(tmp_path))
        planning = replace(client.get_specification(job_id).planning, strategy="fsdp")
        other.modify_job(job_id, lambda old: replace(old, planning=Planning(search_seed=7)))
        with pytest.raises(UpdateConflictError, match="search_seed"):
            client.update_job(job_id, Specification(client.get_job(job_id), planning))
        assert client.get_specification(job_id).planning.search_seed == 7


def test_a_current_job_does_not_validate_stale_planning_options(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        other = Client(controller.address, TOKEN)
        job_id = client.submit_job(build_tiny_job(tmp_path))
        stale = client.get_specification(job_id)
        other.modify_job(job_id, lambda old: rename_job(old, "first"))
        client.update_job(job_id, rename_job(replace(stale, job=client.get_job(job_id)), "second"))
        other.modify_job(job_id, lambda old: replace(old, planning=Planning(search_seed=7)))
        with pytest.raises(UpdateConflictError):
            client.update_job(job_id, replace(stale, job=client.get_job(job_id)))
        assert client.get_specification(job_id).planning.search_seed == 7


def test_a_thread_can_undo_its_planning_options_after_another_callers_rename(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        other = Client(controller.address, TOKEN)
        job_id = client.submit_job(build_tiny_job(tmp_path))
        planning = client.get_specification(job_id).planning
        client.modify_job(job_id, lambda old: replace(old, planning=Planning(search_seed=7)))
        other.modify_job(job_id, lambda old: rename_job(old, "first"))
        client.update_job(job_id, replace(client.get_specification(job_id), planning=planning))
        assert client.get_specification(job_id).planning == planning


def test_a_refused_update_does_not_prevent_a_current_one(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_tiny_job(tmp_path))
        stale = client.get_specification(job_id)
        Client(controller.address, TOKEN).modify_job(job_id, lambda old: rename_job(old, "first"))
        current = copy.deepcopy(client.get_specification(job_id))
        with pytest.raises(UpdateConflictError):
            client.update_job(job_id, stale)
        assert client.update_job(job_id, rename_job(current, "second")).name == "second"


def test_a_thread_can_undo_its_own_updates(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_tiny_job(tmp_path))
        original = client.get_specification(job_id)
        client.update_job(job_id, rename_job(original, "first"))
        client.modify_job(job_id, lambda old: rename_job(old, "second"))
        client.update_job(job_id, original)
        assert client.get_specification(job_id) == original


def test_a_repeated_train_renames_a_finished_job(tmp_path):
    stored = Specification(build_tiny_job(tmp_path), Planning())
    directory = OutputDirectory(tmp_path)
    directory.create_state_directory()
    client = Mock(**{"get_specification.return_value": stored})
    status = Mock(job_id="job-1", state="finished", step=2, start_step=0, pending_backup_step=None)
    training = Training(tmp_path / "job.toml", directory, Mock(), Planning(), 0, False, None)
    training._submit_or_resume(client, status, rename_job(stored, "other"))
    client.update_job.assert_called_once_with("job-1", rename_job(stored, "other"))


def test_a_threads_own_update_does_not_let_it_undo_an_earlier_one_of_another(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_tiny_job(tmp_path))
        stale = client.get_specification(job_id)
        Client(controller.address, TOKEN).modify_job(job_id, lambda old: rename_job(old, "other"))
        client.modify_job(job_id, lambda old: rename_job(old, f"{old.job.name}-own"))
        with pytest.raises(UpdateConflictError):
            client.update_job(job_id, stale)
        assert client.get_status(job_id).name == "other-own"


def test_a_field_that_the_controller_sets_causes_no_conflict(tmp_path):
    specification = Specification(build_tiny_job(tmp_path))
    history = ReadHistory()
    history.record_values(specification)
    stored = replace(specification, job=replace(specification.job, irregular_kept_count=3))
    history.record_values(stored)
    assert history.prepare_update(rename_job(specification, "a"))(stored) == rename_job(stored, "a")


@pytest.mark.parametrize("copy_value", [lambda value: value, copy.deepcopy])
def test_a_value_from_a_stale_read_is_refused_after_a_later_read(tmp_path, copy_value):
    def extend_name(specification):
        return rename_job(copy_value(specification), f"{specification.job.name}+")

    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_tiny_job(tmp_path))
        stale = client.get_specification(job_id)
        Client(controller.address, TOKEN).modify_job(job_id, lambda old: rename_job(old, "other"))
        current = client.get_specification(job_id)
        with pytest.raises(UpdateConflictError, match=r"job\.name"):
            client.update_job(job_id, extend_name(stale))
        assert client.update_job(job_id, extend_name(current)).name == "other+"
