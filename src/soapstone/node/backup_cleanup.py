"""The process that removes abandoned staging files beside the path on its standard input."""

import os
import sys
from pathlib import Path

from soapstone.models.publishing import remove_abandoned_stagings

if __name__ == "__main__" and (destination := sys.stdin.buffer.read()):
    remove_abandoned_stagings(Path(os.fsdecode(destination)))
