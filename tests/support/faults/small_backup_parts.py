"""The process that writes backups, with parts so small that a tiny model has several."""

from soapstone.models import weight_files
from soapstone.node import backup_process
from soapstone.transport.child_process import connect_to_parent

if __name__ == "__main__":
    weight_files.MIN_BACKUP_FILE_ELEMENTS = 35_000
    backup_process._serve_agent(connect_to_parent())
