"""No file that another Unix account can read has the credentials of a job's URLs."""

import stat

from tests.support.commands import read_steps, run_command, write_job_file
from tests.support.file_server import serve_directory

NODE_OPTIONS = ("--nodes", 2, "--cores-per-node", 1)


def list_public_files(directory):
    paths = [path for path in directory.iterdir() if path.stat().st_mode & 0o077]
    nested = [file for path in paths if path.is_dir() for file in list_public_files(path)]
    return nested + [path for path in paths if path.is_file()]


def test_outputs_exports_and_backups_have_no_credentials_and_still_resume(tmp_path):
    job_path = write_job_file(tmp_path, steps=4, checkpoint={"keep_every": 2})
    run, export, backups = (tmp_path / name for name in ("run", "export", "backups"))
    with serve_directory(tmp_path) as server:

        def set_url(secret):
            url = server.url.replace("://", f"://ada:{secret}@")
            return "--set", f"data.paths={url}/tokens.bin?signature={secret}"

        settings = (*set_url("SECRET"), "--set", f"checkpoint.backup_url={backups}")
        run_command("train", job_path, "--output", run, *NODE_OPTIONS, *settings)
        run_command("export", run, "--step", 2, "--full-state", "--output", export)
        manifests = [export / "state.json", *backups.glob("*/step-4/state.json")]
        assert len(manifests) == 2 and stat.S_IMODE((run / "job.json").stat().st_mode) == 0o600
        for path in manifests + list_public_files(run) + list_public_files(export):
            assert b"SECRET" not in path.read_bytes(), path
        resumed = tmp_path / "resumed"
        settings = ("--resume-from", export, *set_url("RENEWED"))
        run_command("reference", job_path, "--output", resumed, *settings)
    assert read_steps(resumed)[-1]["digest"] == read_steps(run)[-1]["digest"]
