"""The process in which a controller reads one backup.

Standard input is a JSON pair of data roots and a URL. The output is a `BackupDescription`, or an
error message.
"""

import sys

import msgspec

from soapstone.data.roots import check_access, restrict_process
from soapstone.jobs.backup import read_backup, read_manifest
from soapstone.protocol.api import BackupDescription
from soapstone.spec.errors import SoapstoneError


def _describe_backup(roots: tuple[str, ...], url: str) -> BackupDescription | str:
    restrict_process(roots)
    try:
        check_access(url)
        backup = read_backup(url)
        manifest = read_manifest(url)
        return BackupDescription(
            backup.job, backup.step, backup.state, manifest.user, manifest.account_id
        )
    except (SoapstoneError, OSError) as error:
        return str(error)


if __name__ == "__main__":
    request = msgspec.json.decode(sys.stdin.buffer.read(), type=tuple[tuple[str, ...], str])
    sys.stdout.buffer.write(msgspec.json.encode(_describe_backup(*request)))
