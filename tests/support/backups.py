"""Write a backup from a node's chunk store."""

import os
import threading

from soapstone.node import backup_process, backups
from soapstone.protocol.checkpoint import StateKey
from soapstone.storage.errors import StoreError
from tests.support import stores

KEY = StateKey(3, 1)


def run_backup(store, request, is_cancelled=None):
    backups.back_up_state(store.store, request, stores.SECRET, is_cancelled or threading.Event())


def run_backup_in_process(store, request, is_cancelled=None):
    """Write the backup without a child process, which would not share `memory://`."""

    def record_progress(byte_count):
        if is_cancelled is not None and is_cancelled.is_set():
            raise StoreError("cancelled")

    umask = os.umask(0o077)
    try:
        with store.store.disk.create_temporary_directory() as directory:
            staging_directory = str(directory) if "://" in request.url else None
            task = backup_process.BackupTask(
                request, staging_directory, stores.SECRET, stores.TIMEOUT_SECONDS, ()
            )
            backup_process.run_task(task, record_progress)
    finally:
        os.umask(umask)
