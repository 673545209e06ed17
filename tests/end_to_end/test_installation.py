"""An installed wheel or git URL trains outside the checkout, with only its dependencies."""

import shutil
import subprocess
import sys
import sysconfig
import tomllib
import venv
from importlib.metadata import distribution
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from tests.support.commands import read_steps, run_command

ROOT = Path(__file__).parents[2]
PIP = (sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check")
OFFLINE = ("--no-deps", "--no-index", "--no-build-isolation")


def list_dependencies(requirements, names=None) -> set[str]:
    """Return the names of the distributions that `requirements` need, directly or not."""
    names = set() if names is None else names
    for requirement in map(Requirement, requirements):
        name = canonicalize_name(requirement.name)
        if name not in names and (not requirement.marker or requirement.marker.evaluate()):
            names.add(name)
            list_dependencies(distribution(name).requires or [], names)
    return names


def link_dependencies(site_directory):
    """Link the installed runtime dependencies into `site_directory`, which needs no network."""
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    links = {
        file.parts[0]: distribution(name).locate_file(file.parts[0])
        for name in list_dependencies(project["dependencies"])
        for file in distribution(name).files
        if file.parts[0] not in ("..", "__pycache__")
    }
    for name, target in links.items():
        (site_directory / name).symlink_to(target)


def build_wheel(source) -> Path:
    """Build a wheel of the project in `source`, and return its path."""
    directory = source.parent / "wheels"
    subprocess.run([*PIP, "wheel", *OFFLINE, "--wheel-dir", directory, source], check=True)
    (path,) = directory.glob("*.whl")
    shutil.rmtree(source)
    return path


def create_repository(source) -> str:
    """Commit `source` to a new git repository, and return the URL that pip installs."""
    git = ("git", "-C", source, "-c", "user.name=test", "-c", "user.email=test@example.invalid")
    subprocess.run([*git, "init", "--quiet"], check=True)
    subprocess.run([*git, "add", "."], check=True)
    subprocess.run([*git, "commit", "--quiet", "--no-gpg-sign", "--message=Test"], check=True)
    return f"git+{source.as_uri()}"


@pytest.mark.parametrize("create_requirement", [build_wheel, create_repository])
def test_installation_runs_the_example_without_pytorch(tmp_path, monkeypatch, create_requirement):
    source = tmp_path / "project/source"
    environment = tmp_path / "environment"
    shutil.copytree(ROOT / "src", source / "src", ignore=shutil.ignore_patterns("*.egg-info"))
    for name in ("pyproject.toml", "README.md", "LICENSE", ".gitignore"):
        shutil.copy(ROOT / name, source)
    monkeypatch.delenv("PYTHONPATH", raising=False)
    monkeypatch.chdir(shutil.copytree(ROOT / "examples/demo", tmp_path / "demo"))
    venv.create(environment, symlinks=True)
    # The runtime dependencies include setuptools, which builds the clone of a git URL.
    link_dependencies(Path(sysconfig.get_path("purelib", vars={"base": environment})))
    python = environment / "bin/python"
    command = [environment / "bin/soapstone"]
    requirement = create_requirement(source)
    subprocess.run([*PIP, "--python", python, "install", *OFFLINE, requirement], check=True)
    shutil.rmtree(source.parent)
    assert list(environment.rglob("dashboard/static/index.html"))
    assert subprocess.run([python, "-c", "import torch"], capture_output=True).returncode == 1

    Path("text.txt").write_text("The same bits on every plan. " * 200)
    tokenize = ("tokenize", "text.txt", "--tokenizer", "bytes", "--output", "tokens.bin")
    run_command(*tokenize, command=command)
    train = ("train", "job.toml", "--output", "output", "--set", "steps=5", "--cores-per-node", 1)
    run_command(*train, command=command)
    losses = [row["loss"] for row in read_steps("output")]
    assert len(losses) == 5
    assert losses[-1] < losses[0]
    assert Path("output/model/tokenizer.json").exists()
    assert run_command("plan", "job.toml", command=command).stdout
