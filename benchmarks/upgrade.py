"""Fills a cluster with an earlier release's own code, upgrades it, and checks all that it stored.

    mkdir /tmp/old && git archive 5d4d714 src | tar -x -C /tmp/old
    python -m benchmarks.upgrade /tmp/old/src /tmp/upgrade --cluster site

Every job must reach the digests of that release's `reference`. A failed check gives exit status 1.
"""

import argparse
import contextlib
import json
import sys
import tempfile
import traceback
from pathlib import Path

from benchmarks import command_inputs
from benchmarks.upgrade_clusters import LocalCluster, Release, Site
from tests.support.commands import BackgroundCommand, read_steps, wait_until, write_job_file

STEP_COUNT = 150
STRATEGIES = ("data", "fsdp", "pipeline", "tensor", "search")
TRAIN_OPTIONS = ("--nodes", 2, "--cores-per-node", 1, "--memory-per-node", "1GiB")
STATUS_KEYS = ("job_id", "name", "user", "state", "step", "last_step", "loss", "submitted_at")


def write_jobs(old: Release, directory: Path) -> dict[str, Path]:
    """Return job files by name. Together they have most keys that the release `old` knows."""
    directory.mkdir()
    command_inputs.write_json_lines(directory / "text.jsonl", 200_000)
    command_inputs.write_tokenizer(directory / "bpe", 300)
    options = ("--tokenizer", directory / "bpe", "--output", directory / "text.bin")
    old.run_command("tokenize", directory / "text.jsonl", *options)
    backups = {"backup_url": str(directory / "backups"), "backup_every": 50}
    kept = {"keep_every": 10, "keep_latest": 20}
    text = {"paths": ["../text.bin"], "validation_paths": ["../text.bin"]}
    jobs = {
        "finished": {
            "family": "qwen2",
            "optimizer": {"schedule": "constant"},  # So `steps` changes no digest.
            "checkpoint": backups | kept,
        },
        "cancelled": {"family": "mistral", "data": {"packing": "document", "eos_token_id": 0}},
        "paused": {
            "config": {"vocab_size": 300},
            "model": {"tokenizer": "../bpe"},
            "data": text,
            "training": {"validate_every": 75},
            "checkpoint": kept | {"snapshot_every": 4},
        },
        "running": {
            "family": "gpt2",
            "training": {"precision": "bf16"},
            "optimizer": {"schedule": "wsd", "warmup_steps": 5},
            "checkpoint": backups | {"snapshot_every": 3},
            "resources": {"time_limit": "12h", "priority": 1},
        },
    }
    if "unquarantine" in old.run_command("--help"):
        sources = [
            {"name": "a", "paths": ["tokens.bin"], "weight": 2},
            {"name": "b", "paths": ["../finished/tokens.bin"], "packing": "document"},
        ]
        jobs["mixture"] = {
            "family": "gemma3_text",
            "model": {"overrides": {"num_hidden_layers": 2}},
            "data": {"sources": sources, "eos_token_id": 0},
            "training": {"z_loss": 1e-4, "skip_steps": [3, 140]},
            "checkpoint": {"keep_steps": [2]},
            "phases": [{"start_step": 100, "global_batch_size": 4, "weights": {"a": 1, "b": 3}}],
        }
    paths = {
        name: write_job_file(directory / name, steps=STEP_COUNT, **job)
        for name, job in jobs.items()
    }
    if path := paths.get("mixture"):
        path.write_text(path.read_text().replace('paths = ["tokens.bin"]\n', "", 1))
    return paths


def list_digests(directory: Path) -> list[tuple]:
    return [(row["step"], row["digest"], row["loss"]) for row in read_steps(directory)]


def read_weights(directory: Path) -> bytes:
    return (directory / "model.safetensors").read_bytes()


class Upgrade:
    """`fill_cluster` runs the earlier release. Each `check_` method then runs the present one."""

    def __init__(self, old: Release, new: Release, directory: Path) -> None:
        self.old, self.new, self.directory = old, new, directory
        self.paths = write_jobs(old, directory / "shared")
        self.job_ids: dict[str, str] = {}
        for name, path in self.paths.items():
            old.run_command("reference", path, "--output", directory / name, "--threads", 1)

    def interrupt_train(self) -> None:
        output = self.directory / "train"
        arguments = ("train", self.paths["paused"], "--output", output, *TRAIN_OPTIONS)
        environment = {"PYTHONPATH": str(self.old.source)}
        with BackgroundCommand(
            self.directory / "train.log", *arguments, environment=environment
        ) as train:
            train.wait_for_step(output, STEP_COUNT - 40)

    def submit_job(self, name: str, job_name: str, *options: object) -> str:
        arguments = ("submit", self.paths[job_name], "--idempotency-key", name, *options)
        arguments += ("--set", "resources.max_nodes=2")
        self.job_ids[name] = self.old.run_command(*arguments, token=self.token).strip()
        return self.job_ids[name]

    def submit_and_stop(self, name: str, job_name: str, command: str, *options: object) -> None:
        job_id = self.submit_job(name, job_name, *options)
        wait_until(lambda: self.old.read_json("status", job_id)["step"] >= 25)
        self.old.run_command(command, job_id)
        assert self.old.read_json("status", job_id)["step"] < STEP_COUNT, f"{name} has finished"

    def fill_cluster(self) -> None:
        old, shared = self.old, self.directory / "shared"
        self.token = old.run_command("user", "add", "ada", "--node-quota", 4).strip()
        old.run_command("user", "add", "grace", "--operator", "--storage-quota", "1GB")
        options = ("--user", "grace", "--nodes", 1, "--start", "2099-01-01", "--duration", "3d")
        old.run_command("reservation", "add", "later", *options)
        old.run_command("profile", "--output", self.directory / "cluster.toml")
        for strategy in STRATEGIES:
            options = ("--strategy", strategy, "--output", self.directory / f"{strategy}.json")
            old.run_command("plan", self.paths["finished"], "--nodes", 2, *options)
        job_id = self.submit_job("finished", "finished", "--wait")
        old.run_command("export", job_id, "--output", shared / "model")
        old.run_command(
            "export", job_id, "--output", shared / "state", "--full-state", "--step", 10
        )
        self.backup = shared / "backups" / job_id / "step-50"
        wait_until(self.backup.with_name(f"step-{STEP_COUNT}").exists)
        old.run_command("delete", self.submit_job("deleted", "paused", "--set=steps=2", "--wait"))
        self.deleted_id = self.job_ids.pop("deleted")
        self.submit_and_stop("cancelled", "cancelled", "cancel")
        self.submit_and_stop("paused", "paused", "pause", "--strategy", "pipeline")
        if "mixture" in self.paths:
            self.submit_and_stop("mixture", "mixture", "pause")
        resume = ("--resume-from", job_id, "--step", 10)
        self.submit_and_stop("finished.resumed", "finished", "pause", *resume)
        resume = ("--resume-from", shared / "state", "--plan", self.directory / "tensor.json")
        self.submit_and_stop("finished.restored", "finished", "pause", *resume)
        self.reports = self.read_reports(old)
        job_id = self.submit_job("running", "running", "--strategy", "fsdp")
        wait_until(lambda: old.read_json("status", job_id)["step"] >= 5)
        self.submit_job("finished.queued", "finished", "--resume-from", self.backup)
        assert old.read_json("status", job_id)["step"] < STEP_COUNT, "no job runs at the upgrade"

    def read_reports(self, release: Release) -> dict:
        reports = {name: release.read_json(name, "list") for name in ("user", "reservation")}
        for name, job_id in self.job_ids.items():
            status = release.read_json("status", job_id)
            reports[f"{name} status"] = {key: status[key] for key in STATUS_KEYS}
            lines = release.run_command("logs", job_id, "--json").splitlines()
            reports[f"{name} logs"] = list(map(json.loads, lines))
            steps = {item["step"] for item in release.read_json("checkpoints", job_id)}
            reports[f"{name} checkpoints"] = sorted(steps)
        return reports

    def finish_job(self, job_id: str, reference_name: str) -> None:
        output, expected = self.directory / job_id, self.directory / reference_name
        self.new.run_command("logs", job_id, "--follow", "--output", output)
        actual = list_digests(output)
        assert len(actual) >= 100 and actual == list_digests(expected)[-len(actual) :], job_id
        assert read_weights(output / "model") == read_weights(expected / "model"), job_id

    def submit_again(self, job_name: str, *options: object) -> str:
        arguments = ("submit", self.paths[job_name], "--set", "resources.max_nodes=2", *options)
        return self.new.run_command(*arguments, token=self.token).strip()

    def train_short_job(self, step_count: int, *options: object) -> None:
        """Submit the job `finished` with `options`, and train it to step `step_count`."""
        output = Path(tempfile.mkdtemp(dir=self.directory))
        options = (*options, f"--set=steps={step_count}", "--wait", "--output", output)
        self.submit_again("finished", *options)
        assert (
            list_digests(output)[-5:] == list_digests(self.directory / "finished")[:step_count][-5:]
        )

    def check_reports(self) -> None:
        actual = self.read_reports(self.new)
        for name, expected in self.reports.items():
            assert is_subset(expected, actual[name]), (
                f"{name}: {expected!s:.600} {actual[name]!s:.600}"
            )
        assert self.deleted_id not in self.new.run_command("status")

    def check_stopped_jobs(self) -> None:
        job_id, output = self.job_ids["paused"], self.directory / "paused-export"
        self.new.run_command("export", job_id, "--output", output, "--full-state")
        self.new.run_command("update", job_id, "--set", "resources.priority=2", token=self.token)
        self.new.run_command("share", job_id, "--user", "grace", token=self.token)
        self.new.run_command("samples", job_id, "--step", 3)
        self.new.run_command("eval", job_id, "--data", self.directory / "shared/text.bin")
        for command in ("events", "queue", "usage", "nodes"):
            self.new.run_command(command)

    def check_jobs_continue(self) -> None:
        for job_id in self.job_ids.values():
            if self.new.read_json("status", job_id)["state"] in ("paused", "cancelled"):
                self.new.run_command("resume", job_id, token=self.token)
        for name, job_id in self.job_ids.items():
            self.finish_job(job_id, name.partition(".")[0])
        wait_until((self.backup.parents[1] / self.job_ids["running"] / "step-150").exists, 120)

    def check_repeated_submission(self) -> None:
        job_id = self.submit_again("finished", "--idempotency-key", "finished")
        assert job_id == self.job_ids["finished"]

    def check_export(self) -> None:
        output = self.directory / "shared/model"
        expected = read_weights(output)
        self.new.run_command("export", self.job_ids["finished"], "--output", output)
        assert read_weights(output) == expected

    def check_resumes(self) -> None:
        self.train_short_job(55, "--resume-from", self.backup)
        self.train_short_job(15, "--resume-from", self.directory / "shared/state")
        self.train_short_job(55, "--resume-from", self.job_ids["finished"], "--step", 50)

    def check_verification(self) -> None:
        self.new.run_command("verify", self.job_ids["paused"], "--from-step", 15, "--to-step", 35)

    def check_plan_files(self) -> None:
        for strategy in STRATEGIES:
            self.train_short_job(5, "--plan", self.directory / f"{strategy}.json")
        cluster = self.directory / "cluster.toml"
        self.new.run_command("plan", self.paths["finished"], "--cluster", cluster)

    def check_job_files(self) -> None:
        for name, path in self.paths.items():
            output = self.directory / f"{name}-reference"
            options = ("--threads", 1, "--arithmetic-from", self.directory / name)
            self.new.run_command("reference", path, "--output", output, *options)
            assert list_digests(output) == list_digests(self.directory / name), name

    def check_train_directory(self) -> None:
        output = self.directory / "train"
        self.new.run_command("export", output, "--output", self.directory / "train-export")
        self.new.run_command("train", self.paths["paused"], "--output", output, *TRAIN_OPTIONS)
        assert list_digests(output) == list_digests(self.directory / "paused")

    def check_doctor(self) -> None:
        findings = self.new.read_json("doctor")
        print(*(item for item in findings if item["level"] != "ok"), sep="\n")


def is_subset(expected: object, actual: object) -> bool:
    """Return whether `actual` equals `expected`, except for further keys at any depth."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        return all(key in actual and is_subset(expected[key], actual[key]) for key in expected)
    if isinstance(expected, list) and isinstance(actual, list):
        return len(expected) == len(actual) and all(map(is_subset, expected, actual))
    return expected == actual


def run_checks(upgrade: Upgrade) -> bool:
    """Run the checks in the order of their definitions, and return whether all have passed."""
    has_passed = True
    for name in (name for name in vars(Upgrade) if name.startswith("check_")):
        try:
            getattr(upgrade, name)()
            print(f"{name}: passed", flush=True)
        except AssertionError:
            print(f"{name}: FAILED\n{traceback.format_exc()}", flush=True)
            has_passed = False
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path, help="the earlier release's src/")
    parser.add_argument("directory", type=Path, help="a new directory for all files")
    parser.add_argument("--cluster", choices=("site", "sqlite", "etcd"), default="site")
    parser.add_argument("--port", type=int, default=17480, help="the first of 20 free ports")
    options = parser.parse_args()
    directory = options.directory.absolute()
    directory.mkdir(parents=True)
    environment: dict[str, str] = {}
    old = Release(options.source.absolute(), environment)
    new = Release(Path(__file__).parents[1] / "src", environment)
    upgrade = Upgrade(old, new, directory)
    upgrade.interrupt_train()
    if options.cluster == "site":
        cluster = Site(directory, options.port)
    else:
        cluster = LocalCluster(directory, 3 if options.cluster == "etcd" else 1)
    with contextlib.closing(cluster):
        cluster.start_members(old)
        upgrade.fill_cluster()
        cluster.upgrade_members(new)
        sys.exit(0 if run_checks(upgrade) else 1)


if __name__ == "__main__":
    main()
