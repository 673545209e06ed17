"""`soapstone export`: the weights or the full state of one committed step."""

from contextlib import ExitStack
from pathlib import Path
from typing import Annotated, Literal

import typer
from msgspec.structs import replace

from soapstone.cli import options
from soapstone.cli.connection import is_train_directory, open_job
from soapstone.spec.errors import InputError, warn_user


def run_export(
    reference: options.JobReference,
    output: options.OutputPath,
    step: options.Step = None,
    dtype: Annotated[
        Literal["float32", "bfloat16", "float16"],
        typer.Option(help="float32, bfloat16 or float16."),
    ] = "float32",
    full_state: Annotated[
        bool,
        typer.Option(
            "--full-state", help="Add the optimizer state and the job, for --resume-from."
        ),
    ] = False,
    tokenizer: Annotated[
        str | None,
        typer.Option(help="Replace the job's stored tokenizer by this directory or hub id."),
    ] = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Write the Hugging Face model of one committed step, also while the job runs.

    After a Slurm job, DIR/model has the last step. Any other export of DIR first needs `rebuild`.
    """
    from soapstone.cli.origin import OriginOptions
    from soapstone.jobs.invocation import add_overrides
    from soapstone.jobs.model_sources import replace_tokenizer
    from soapstone.outputs.directory import OutputDirectory
    from soapstone.outputs.export import PinnedStep

    if full_state and dtype != "float32":
        raise InputError(f"--dtype {dtype}: --full-state is exact, so it is always float32")
    with ExitStack() as stack:
        client, job_id = stack.enter_context(open_job(reference, address, ca_file))
        pinned = stack.enter_context(PinnedStep(client, job_id, step, Path(reference)))
        if tokenizer is not None:
            pinned.job = replace_tokenizer(pinned.job, tokenizer)
        if is_train_directory(reference):  # Its cluster has no verdicts on the job's ancestors.
            origin_options = OriginOptions(None, None, address, ca_file)
            try:
                origin_options.check_verdict(pinned.job, OutputDirectory(Path(reference)))
            except InputError as error:
                if step is None:
                    raise InputError(f"{reference} needs an explicit --step: {error}") from None
                warn_user(str(error))
        if full_state:
            pinned.write_backup(output)
        else:
            pinned.write_model(output, dtype)
        if tokenizer is not None:  # Only now, so that a refused export changes nothing.
            model = pinned.job.model
            overrides = [f"model.tokenizer={model.sources.get('tokenizer', tokenizer)}"]
            client.modify_job(
                job_id,
                lambda old: replace(
                    old, job=add_overrides(replace(old.job, model=model), overrides)
                ),
            )
    print(f"exported step {pinned.step} to {output}")
