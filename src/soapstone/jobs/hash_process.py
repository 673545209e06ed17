"""The process in which a controller hashes the files of a stored job, which can take an hour.

Standard input is a JSON pair of data roots and a `Dataset`. The output is that dataset with hashes,
or an error message.
"""

import sys

import msgspec

from soapstone.data.roots import restrict_process
from soapstone.jobs.file_versions import add_hashes
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.job import Dataset


def _serve_request(roots: tuple[str, ...], dataset: Dataset) -> Dataset | str:
    restrict_process(roots)
    try:
        return add_hashes(dataset)
    except SoapstoneError as error:
        return str(error)


if __name__ == "__main__":
    request = msgspec.json.decode(sys.stdin.buffer.read(), type=tuple[tuple[str, ...], Dataset])
    sys.stdout.buffer.write(msgspec.json.encode(_serve_request(*request)))
