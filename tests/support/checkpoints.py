"""Model directories and backups with constant weights, written without training."""

import numpy as np

from soapstone.jobs.backup import Manifest, write_backup
from soapstone.models.build import build_graph
from soapstone.models.export import write_model


def write_constant_model(job, directory, value=0.01, **options):
    def read_weights(chunk):
        return np.full(chunk.region.element_count, value, np.float32)

    write_model(job, build_graph(job), read_weights, directory, **options)
    return directory


def write_constant_backup(job, directory, step=1, moment=None):
    """Write a backup whose weights equal `step`, as do its moments unless `moment` is given."""

    def read_part(chunk, part):
        value = step if part == "weights" or moment is None else moment
        return np.full(chunk.region.element_count, value, np.float32)

    write_backup(Manifest(step, f"{step:032x}", job), build_graph(job), read_part, directory)
    return directory


def read_relative_tree(directory) -> dict:
    """Return the content of every file under `directory` except locks, by relative path."""
    paths = [path for path in directory.rglob("*") if path.is_file() and path.suffix != ".lock"]
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}
