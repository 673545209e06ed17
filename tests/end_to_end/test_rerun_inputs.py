"""`train` compares its input files with those of the stored job, and stores new locations."""

from tests.support.commands import get_refusal, run_command, write_job_file
from tests.support.token_files import extend_file


def test_a_finished_job_follows_a_moved_corpus_and_refuses_an_edited_one(tmp_path):
    job_path = write_job_file(tmp_path)
    extend_file(tmp_path / "tokens.bin", 260 << 20)
    output = tmp_path / "output"
    arguments = ("train", job_path, "--output", output, "--cores-per-node", 1)
    run_command(*arguments)
    moved_path = (tmp_path / "tokens.bin").rename(tmp_path / "moved.bin")
    arguments += ("--set", "data.paths=moved.bin")
    run_command(*arguments)
    assert "moved.bin" in run_command("samples", output, "--step", 1).stdout

    with moved_path.open("r+b") as file:
        file.seek(1_000_000)  # Between the probes of the fingerprint.
        file.write(b"\1")
    (output / "steps.jsonl").write_text("")
    assert "moved.bin has changed" in get_refusal(*arguments)
