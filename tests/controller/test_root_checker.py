"""The controller's check of `data_roots`, with paths that hang and with large corpora."""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from soapstone.controller.services import root_checker
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile, TokenFile
from tests.support.controllers import ControllerProcess
from tests.support.simulation.training import build_job

pytestmark = pytest.mark.process

HANGING_PROGRAM = """
import os, signal
from soapstone.data import roots_process
lstat = os.lstat
os.lstat = lambda path: signal.pause() if path.endswith("/hung") else lstat(path)
roots_process.main()
"""


def build_job_with_files(paths, **overrides):
    job = build_job(**overrides)
    files = tuple(
        TokenFile(InputFile(str(path), 200, "0" * 32), "uint16", 0, 100) for path in paths
    )
    return replace(job, data=replace(job.data, files=files))


def run_with_checker(roots, use_checker):
    async def run_checks():
        checker = root_checker.RootChecker(roots, (sys.executable, "-c", HANGING_PROGRAM))
        try:
            await use_checker(checker)
        finally:
            await checker.close()

    asyncio.run(run_checks())


def test_one_users_hung_paths_under_a_hung_root_do_not_delay_another_user(tmp_path, monkeypatch):
    monkeypatch.setattr(root_checker, "MAX_PROCESSES_PER_USER", 2)
    monkeypatch.setattr(root_checker, "PATH_TIMEOUT_SECONDS", 120)

    async def check_jobs(checker):
        hung_job = build_job_with_files([tmp_path / "hung/tokens.bin"])
        hung_checks = [asyncio.create_task(checker.check_job(hung_job, "ada")) for _ in range(4)]
        await asyncio.sleep(0)
        await checker.check_job(build_job_with_files([tmp_path / "data/tokens.bin"]), "bob")
        assert all(task.cancel() for task in hung_checks)
        await asyncio.wait(hung_checks)

    run_with_checker([str(tmp_path / "hung"), str(tmp_path / "data")], check_jobs)


def test_a_hung_path_is_named_after_the_timeout_and_frees_its_slot(tmp_path, monkeypatch):
    monkeypatch.setattr(root_checker, "MAX_PROCESSES_PER_USER", 1)
    paths = [tmp_path / "first.bin", tmp_path / "hung/second.bin"]

    async def check_jobs(checker):
        await checker.check_job(build_job_with_files(paths[:1]), "ada")
        with monkeypatch.context() as patch:
            patch.setattr(root_checker, "PATH_TIMEOUT_SECONDS", 0.5)
            with pytest.raises(InputError, match=r"data.paths: .*/second.bin' within 0.5 s"):
                await checker.check_job(build_job_with_files(paths[1:]), "ada")
        with pytest.raises(InputError, match=r"data.paths: '.*/outside.bin' is outside"):
            outside_path = tmp_path.parent / "outside.bin"
            await checker.check_job(build_job_with_files([paths[0], outside_path, paths[1]]), "ada")
        await checker.check_job(build_job_with_files(paths[:1]), "ada")

    run_with_checker([str(tmp_path)], check_jobs)


def test_simultaneous_submissions_of_a_large_corpus_all_succeed(tmp_path):
    job = build_job_with_files(tmp_path / f"data/{index}.bin" for index in range(10_000))
    jobs = [replace(job, seed=seed) for seed in range(8)]
    with (
        ControllerProcess(tmp_path / "controller", data_roots=(str(tmp_path),)) as controller,
        ThreadPoolExecutor(len(jobs)) as executor,
    ):
        job_ids = set(executor.map(controller.client.submit_job, jobs))
        assert {status.job_id for status in controller.client.list_jobs()} == job_ids
        assert len(job_ids) == len(jobs)
