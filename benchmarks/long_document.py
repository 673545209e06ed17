"""Trains on short documents and two late ones of 16,384 tokens, under the tightest memory limit.

Run from the repository root: python -m benchmarks.long_document [--nodes N] [--cores-per-node C]
A node is killed between the long documents. Every step must equal the reference's.
"""

import argparse
import sys
import tempfile
from pathlib import Path

from soapstone.spec.units import format_bytes
from tests.support.long_document import train_with_lost_node, write_long_document_job

CONFIG = {
    "vocab_size": 8192,
    "hidden_size": 384,
    "intermediate_size": 4096,
    "num_hidden_layers": 4,
    "num_attention_heads": 3,
    "num_key_value_heads": 1,
}


def main() -> None:
    """Print the limit and the peaks, and exit with status 1 unless they are in order."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--steps", type=int, default=60)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        job_path = write_long_document_job(Path(directory), CONFIG, arguments.steps)
        figures = train_with_lost_node(job_path, arguments.nodes, arguments.cores_per_node)
    print("every step equals the reference")
    for name, byte_count in figures._asdict().items():
        print(f"{name}: {byte_count} ({format_bytes(byte_count)})")
    sys.exit(0 if figures.measured_bytes <= figures.predicted_bytes <= figures.limit_bytes else 1)


if __name__ == "__main__":
    main()
