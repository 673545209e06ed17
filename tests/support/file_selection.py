"""Write small token files, and select them with path patterns."""

from pathlib import Path

import numpy as np

from soapstone.data.selection import select_table_files

TOKENS = np.arange(100, dtype=np.uint16)


def write_files(directory, *names, content=None):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(TOKENS.tobytes() if content is None else content)


def select_files(training_patterns, validation_patterns):
    """Return the selection of a job with only a `[data]` table."""
    return select_table_files({"data": (training_patterns, validation_patterns)})["data"]


def select_names(directory, training, validation=()):
    patterns = ([f"{directory}/{name}" for name in names] for names in (training, validation))
    selection = select_files(*patterns)
    return tuple([str(Path(url).relative_to(directory)) for url in urls] for urls in selection[:2])
