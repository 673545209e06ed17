"""The process in which a controller compares URLs with `data_roots`, because a path can hang.

Each line of standard input is a JSON pair of roots and URLs. The answer is one `INSIDE` for each
URL, and ends early with `OUTSIDE` at the first URL that is under no root.
"""

import os
import signal
import sys

import msgspec

from soapstone.data.roots import is_under_roots

INSIDE = b"+"
OUTSIDE = b"-"


def main() -> None:
    """Answer requests until standard input closes."""
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # End quietly if the controller was killed.
    for line in sys.stdin.buffer:
        roots, urls = msgspec.json.decode(line)
        for url in urls:
            is_inside = is_under_roots(url, roots)
            os.write(sys.stdout.fileno(), INSIDE if is_inside else OUTSIDE)
            if not is_inside:
                break


if __name__ == "__main__":
    main()
