"""Trains on real text through the commands, and checks the result in Transformers.

    python -m benchmarks.real_input text.txt --init-from HuggingFaceTB/SmolLM2-135M --steps 20
    python -m benchmarks.real_input megatron.bin --vocabulary-size 5000 --steps 150

The second form trains a small Llama from scratch on a Megatron token file.
"""

import argparse
import tempfile
from pathlib import Path
from statistics import fmean

import tomlkit
import torch
import transformers

from soapstone.jobs.resolve import resolve_job
from tests.support import transformers_peer as peer
from tests.support.commands import check_equals_reference, read_steps, run_command


def write_job(arguments: argparse.Namespace, directory: Path) -> Path:
    """Write the job file, after tokenizing the text or writing the config."""
    tokens = arguments.path.absolute()
    if arguments.init_from:
        model = {"init_from": arguments.init_from}
        tokens = directory / "tokens.bin"
        run_command(
            "tokenize", arguments.path, "--tokenizer", arguments.init_from, "--output", tokens
        )
    else:
        model = {"config": "config.json"}
        transformers.LlamaConfig(
            vocab_size=arguments.vocabulary_size,
            hidden_size=256,
            intermediate_size=688,
            num_hidden_layers=3,
            num_attention_heads=4,
        ).save_pretrained(directory)
    document = {
        "steps": arguments.steps,
        "model": model,
        "data": {"paths": [str(tokens)], "sequence_length": 256},
        "training": {"global_batch_size": 8},
        "optimizer": {"learning_rate": 1e-4 if arguments.init_from else 1e-3},
    }
    (directory / "job.toml").write_text(tomlkit.dumps(document))
    return directory / "job.toml"


def load_model(name: object) -> transformers.PreTrainedModel:
    """Return the float32 model of a directory or hub id."""
    return transformers.AutoModelForCausalLM.from_pretrained(str(name), dtype=torch.float32)


def export_initial_model(job_path: Path) -> Path:
    """Return a directory with the job's random weights, which a learning rate of 0 preserves."""
    output = job_path.parent / "initial"
    overrides = ("--set", "steps=1", "--set", "optimizer.learning_rate=0")
    run_command("reference", job_path, "--output", output, *overrides)
    return output / "model"


def main() -> None:
    """Print the first loss beside Transformers', the last losses and a generated continuation."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--init-from")
    source.add_argument("--vocabulary-size", type=int)
    parser.add_argument("--steps", type=int, default=20)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, torch.no_grad():
        job_path = write_job(arguments, Path(name))
        output = Path(name, "output")
        reference = Path(name, "reference")
        run_command("train", job_path, "--output", output, "--nodes", 3)
        run_command("reference", job_path, "--output", reference)
        check_equals_reference(output, reference)
        losses = [row["loss"] for row in read_steps(output)]
        samples = peer.read_step_samples(resolve_job(job_path), 1)
        initial_model = load_model(arguments.init_from or export_initial_model(job_path))
        peer_loss = peer.compute_peer_loss(initial_model, samples)
        print(f"first loss {losses[0]:.7f}, in Transformers {peer_loss:.7f}")
        print(f"mean loss: first 5 steps {fmean(losses[:5]):.3f}, last 5 {fmean(losses[-5:]):.3f}")
        prompt = torch.from_numpy(samples[0][None, :8])
        model = load_model(output / "model")
        (ids,) = model.generate(prompt, max_new_tokens=32, do_sample=False).tolist()
        if arguments.init_from:
            print(repr(transformers.AutoTokenizer.from_pretrained(output / "model").decode(ids)))
        else:
            print(ids)


if __name__ == "__main__":
    main()
