"""Print the tokens/s that this process's CPUs compute alone: no traffic, optimizer or commit.

Two layers and the head run in the engine, and their times are scaled to the whole model. The head
has at most `--vocabulary-size` entries, so that the state fits a one-core node. With `--wait`, a
line is printed after the warm-up, and the timed steps start at the next line of standard input.
"""

import argparse
import json
import re
import tempfile
from pathlib import Path

from benchmarks.step import Profile, add_model_arguments, create_engine, create_job, start_pool


def measure_rate(options, directory):
    """Return the stand-alone tokens/s at micro-batches of `options.tokens`."""
    config = json.loads(options.model.read_text())
    vocabulary_size = min(config["vocab_size"], options.vocabulary_size)
    options.model = directory / "config.json"
    options.model.write_text(json.dumps(config | {"vocab_size": vocabulary_size}))
    engine = create_engine(create_job(options, directory / "tokens.bin"), options)
    try:
        engine.run_step(1)
        if options.wait:
            input("ready\n")
        profile = Profile(engine.graph)
        for step in range(2, options.steps + 2):
            engine.run_step(step)
    finally:
        engine.close()
    seconds = 0.0
    for operator, operator_seconds in profile.operator_seconds.items():
        if re.search(r"\.\d+\.", operator.name):
            operator_seconds *= config["num_hidden_layers"] / options.layers
        elif operator is engine.graph.operators[-1]:
            operator_seconds *= config["vocab_size"] / vocabulary_size
        seconds += operator_seconds
    return options.steps * options.micro_batches * options.tokens / seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_model_arguments(parser)
    parser.add_argument("--vocabulary-size", type=int, default=4096)
    parser.add_argument("--wait", action="store_true")
    parser.set_defaults(layers=2, steps=1)
    options = parser.parse_args()
    start_pool()
    with tempfile.TemporaryDirectory() as directory:
        print(measure_rate(options, Path(directory)))


if __name__ == "__main__":
    main()
