"""The process in which a controller compares URLs with `data_roots`, because a path can hang.

Each line of standard input is a JSON pair of roots and URLs. The answer is one `INSIDE` for each
URL, and ends early with `OUTSIDE` at the first URL that is under no root.
"""

import signal
import sys
import threading
import time
from queue import SimpleQueue

import msgspec

from soapstone.data.roots import is_under_roots

INSIDE = b"+"
OUTSIDE = b"-"
# Each write wakes the controller's event loop.
WRITE_INTERVAL_SECONDS = 0.02


def main() -> None:
    """Answer requests until standard input closes."""
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # End quietly if the controller was killed.
    answers: SimpleQueue[bytes] = SimpleQueue()
    threading.Thread(target=_write_answers, args=(answers,), daemon=True).start()
    for line in sys.stdin.buffer:
        roots, urls = msgspec.json.decode(line)
        for url in urls:
            is_inside = is_under_roots(url, roots)
            answers.put(INSIDE if is_inside else OUTSIDE)
            if not is_inside:
                break


def _write_answers(answers: SimpleQueue[bytes]) -> None:
    """Write in batches, also while the main thread hangs at a path."""
    with open(sys.stdout.fileno(), "wb", closefd=False) as output:
        while True:
            output.write(answers.get() + b"".join(answers.get() for _ in range(answers.qsize())))
            output.flush()
            time.sleep(WRITE_INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
