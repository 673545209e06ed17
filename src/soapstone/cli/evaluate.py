"""`soapstone eval`: the loss and perplexity of a job's step or of a model, without training."""

import math
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from soapstone.cgroups import count_usable_cpus
from soapstone.cli import options
from soapstone.cli.connection import is_job_id, is_train_directory, open_job
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import InputError

_MAX_EXPONENT = 709


class Evaluation(msgspec.Struct, frozen=True):
    """The mean cross-entropy of `target_tokens`. `step` is None for a model."""

    loss: float
    perplexity: float
    target_tokens: int
    sequence_length: int
    step: int | None


def run_eval(
    reference: Annotated[
        str,
        typer.Argument(
            metavar="JOB_OR_MODEL",
            help="A job id, a directory of `train`, or a model's directory, URL or hub id.",
        ),
    ],
    data_patterns: Annotated[
        list[str], typer.Option("--data", metavar="PATH...", help="Token files, globs or URLs.")
    ],
    further_patterns: Annotated[list[str] | None, typer.Argument(hidden=True, metavar="")] = None,
    step: options.Step = None,
    sequence_length: Annotated[
        int | None,
        typer.Option(min=1, help="Default: the job's, or the model's context up to 2048."),
    ] = None,
    packing: Annotated[
        Literal["concatenate", "document"] | None,
        typer.Option(help="concatenate or document. Default: the job's, or concatenate."),
    ] = None,
    dtype: Annotated[str | None, typer.Option(help="The type of headerless files.")] = None,
    eos_token_id: Annotated[
        int | None, typer.Option(min=0, help="The end of a document in files without an index.")
    ] = None,
    sample_count: Annotated[
        int | None,
        typer.Option(
            "--samples",
            min=1,
            help="Evaluate only this many evenly spaced samples of each source. Default: all, "
            "or the job's `validation_samples` on its validation files.",
        ),
    ] = None,
    uses_masks: Annotated[
        bool | None,
        typer.Option(
            "--loss-masks/--no-loss-masks", help="Use the files' masks. Default: as the job does."
        ),
    ] = None,
    as_json: options.AsJson = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Print the loss and perplexity on token files. It computes on this machine."""
    from soapstone.jobs import evaluation
    from soapstone.models.weights import load_initial_weights
    from soapstone.node.memory import read_available_bytes
    from soapstone.optimizer.adamw import get_mean_loss
    from soapstone.optimizer.scale import StepScale
    from soapstone.outputs.export import PinnedStep
    from soapstone.reference import ReferenceTrainer, WeightLoader

    patterns = [*data_patterns, *(further_patterns or ())]
    data = evaluation.EvaluationData(
        patterns, sequence_length, packing, dtype, eos_token_id, sample_count, uses_masks
    )
    load_weights: WeightLoader
    with ExitStack() as stack:
        if is_train_directory(reference) or is_job_id(reference, address, ca_file):
            pinned = stack.enter_context(
                PinnedStep(*stack.enter_context(open_job(reference, address, ca_file)), step)
            )
            step = pinned.step
            job = evaluation.resolve_job_evaluation(pinned.job, data)
            load_weights = pinned.load_weights
        elif OutputDirectory(Path(reference)).job_path.is_file():
            raise InputError(
                f"{reference} has the results of a job, but not its stored steps; name the job's "
                f"id, or its model {Path(reference, 'model').absolute()}"
            )
        elif step is None:
            job = evaluation.resolve_model_evaluation(reference, data)
            load_weights = partial(load_initial_weights, job)
        else:
            raise InputError(f"--step {step} needs a job, but {reference} is a model")
        trainer = ReferenceTrainer(
            job,
            count_usable_cpus(),
            memory_bytes=read_available_bytes(),
            load_weights=load_weights,
        )
    part_totals = [
        trainer.compute_validation_totals(step or 0, StepScale(), index)
        for index in range(len(job.data.list_parts()))
    ]
    has_overflow = any(totals.has_overflow for totals in part_totals)
    target_tokens = sum(totals.target_tokens for totals in part_totals)
    if has_overflow or not target_tokens:
        problem = "is not finite" if has_overflow else "has no target"
        raise InputError(f"the loss of {reference} on {', '.join(patterns)} {problem}")
    loss = get_mean_loss(sum(totals.loss_sum for totals in part_totals), target_tokens)
    perplexity = math.exp(min(loss, _MAX_EXPONENT))
    result = Evaluation(loss, perplexity, target_tokens, job.data.sequence_length, step)
    if as_json:
        options.print_json(result)
    else:
        print(
            ("" if step is None else f"step {step}: ")
            + f"loss {loss:.6f}, perplexity {perplexity:.4f}, on {result.target_tokens:,} targets "
            f"in sequences of up to {result.sequence_length:,}"
        )
