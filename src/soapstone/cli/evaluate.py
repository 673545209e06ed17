"""`soapstone eval`: the loss and perplexity of a stored step or a model."""

from typing import Annotated

import typer

from soapstone.cli import options
from soapstone.cli.reports import print_table
from soapstone.spec.job import Packing


def run_eval(
    reference: Annotated[
        str,
        typer.Argument(
            metavar="JOB_OR_MODEL",
            help="A job id, a directory of `train`, or a model's directory, URL or hub id.",
        ),
    ],
    patterns: Annotated[
        list[str], typer.Option("--data", metavar="PATH...", help="Token files, globs or URLs.")
    ],
    further_patterns: Annotated[list[str] | None, typer.Argument(hidden=True)] = None,
    step: options.Step = None,
    sequence_length: Annotated[
        int | None,
        typer.Option(min=1, max=2**31, help="Default: the job's, or the model's up to 2,048."),
    ] = None,
    dtype: Annotated[str | None, typer.Option(help="Of files that do not state it.")] = None,
    packing: Annotated[
        Packing | None, typer.Option(help="Default: the job's, or concatenate.")
    ] = None,
    eos_token_id: Annotated[
        int | None, typer.Option(min=0, help="Ends the documents of files without an index.")
    ] = None,
    max_sample_count: Annotated[
        int | None, typer.Option("--samples", min=1, help="At most this many of each path.")
    ] = None,
    as_json: options.AsJson = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Compute the loss and perplexity on token files, on a cluster or on this machine."""
    from soapstone.cli.evaluation import compute_evaluation
    from soapstone.jobs.evaluation import EvaluationData

    patterns = [*patterns, *(further_patterns or ())]
    data = EvaluationData(patterns, sequence_length, dtype, packing, eos_token_id, max_sample_count)
    result = compute_evaluation(reference, step, data, address, ca_file)
    if as_json:
        options.print_json(result)
        return
    subject = reference if result.step is None else f"step {result.step} of {reference}"
    print(f"{subject}, sequence length {result.sequence_length}, packing {result.packing}")
    scores = result.paths if len(result.paths) == 1 else {**result.paths, "(all)": result}
    rows = [
        (name, str(score.sample_count), _format_score(score.loss), _format_score(score.perplexity))
        for name, score in scores.items()
    ]
    print_table(("DATA", "SAMPLES", "LOSS", "PERPLEXITY"), rows)


def _format_score(value: float | None) -> str:
    return "masked" if value is None else f"{value:.4f}"
