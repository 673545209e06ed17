"""Times the layer norms beside a whole step of the reference, in CPU time on one thread."""

import tempfile
import time

from soapstone.optimizer.layer_norms import decode_layer_norms, encode_square_sums
from soapstone.reference import ReferenceTrainer
from tests.support.jobs import build_tiny_job

CONFIG = {"hidden_size": 768, "intermediate_size": 2048, "num_hidden_layers": 4, "vocab_size": 4096}


def measure_layer_norms(directory):
    """Print both times for three steps of 1,024 tokens."""
    blocks = {"sequence_length": 128, "token_block": 128, "feature_block": 512}
    trainer = ReferenceTrainer(build_tiny_job(directory, config=CONFIG, **blocks), thread_count=1)
    states = dict(enumerate(trainer.states))
    trainer.run_step(1)
    print(f"{trainer.graph.parameter_count:,} parameters")
    for step in (2, 3, 4):
        start_time = time.process_time()
        trainer.run_step(step)
        step_time = time.process_time()
        digits = encode_square_sums(trainer.graph, step, states, dict.fromkeys(states, 1.0))
        decode_layer_norms(trainer.graph, digits)
        print(f"step {step_time - start_time:.3f} s, norms {time.process_time() - step_time:.4f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        measure_layer_norms(name)
