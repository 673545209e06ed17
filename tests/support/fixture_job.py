"""The job of the fixtures, their archives, and the versions that they cover."""

import contextlib
import shutil
from pathlib import Path

import msgspec

from soapstone.jobs.backup import Manifest
from soapstone.protocol import versions
from soapstone.spec.plan import Plan

FIXTURES_PATH = Path(__file__).parents[1] / "formats/fixtures"
SNAPSHOT_INTERVALS = {"full_state": 1, "redo_log": 4}
NODE_OPTIONS = ("--nodes", 2, "--cores-per-node", 1)
USER_NAME = "ada"


def get_current_versions() -> dict[str, int]:
    """Return the version of each stored format, by its name in docs/formats.md."""

    def get_default_version(struct_type):
        return next(f.default for f in msgspec.structs.fields(struct_type) if f.name == "version")

    return {
        "Arithmetic": versions.VERSIONS.arithmetic,
        "Chunk store": versions.STORAGE_VERSION,
        "Metadata": versions.METADATA_VERSION,
        "Full-state export": get_default_version(Manifest),
        "Plan file": get_default_version(Plan),
    }


def list_train_arguments(name: str) -> tuple:
    """Return the command that trains in the directory `name`, in that durable format."""
    setting = f"checkpoint.snapshot_every={SNAPSHOT_INTERVALS[name]}"
    options = ("--output", name, *NODE_OPTIONS, "--strategy", "fsdp", "--set", setting)
    return ("train", "job.toml", *options)


@contextlib.contextmanager
def extract_fixtures(path: Path, directory: Path):
    """Extract the archives in `path`, and make `directory` the working directory.

    The job names its token file under /proc/self/cwd, so no fixture has a path of any machine.
    """
    for archive_path in path.glob("*.tar.xz"):
        shutil.unpack_archive(archive_path, directory)
    with contextlib.chdir(directory):
        yield
