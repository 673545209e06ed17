"""`soapstone tokenize`: text to token files."""

import sys
from pathlib import Path
from typing import Annotated, Literal

import typer

from soapstone.cli import options


def run_tokenize(
    patterns: Annotated[
        list[str],
        typer.Argument(metavar="TEXT...", help="Text or JSON Lines files, globs or URLs."),
    ],
    tokenizer: Annotated[
        str, typer.Option(metavar="NAME", help="A directory, a hub id, or `bytes`.")
    ],
    output: Annotated[
        Path, typer.Option(metavar="FILE", help="The token file. Its .idx is written beside it.")
    ],
    text_key: Annotated[
        str | None, typer.Option(help="The key of the text in JSON Lines. Default: text.")
    ] = None,
    text_format: Annotated[
        Literal["text", "jsonl"] | None,
        typer.Option("--format", help="The format of all inputs. Default: by name and content."),
    ] = None,
    adds_bos: Annotated[
        bool | None,
        typer.Option(
            "--bos/--no-bos", help="Start each document with BOS. Default: as the tokenizer does."
        ),
    ] = None,
    skips_invalid: Annotated[
        bool, typer.Option("--skip-invalid", help="Count invalid documents instead of stopping.")
    ] = False,
    as_json: options.AsJson = False,
) -> None:
    """Write text or JSON Lines as a token file with a document index."""
    from rich.console import Console
    from rich.progress import Progress

    from soapstone.data.tokenize import tokenize_files
    from soapstone.outputs.protection import check_output_path

    check_output_path("--output", output)
    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not sys.stderr.isatty()) as progress:
        task = progress.add_task("tokenizing", total=None)
        result = tokenize_files(
            patterns,
            tokenizer,
            output,
            text_key=text_key,
            text_format=text_format,
            adds_bos=adds_bos,
            skips_invalid=skips_invalid,
            report_progress=lambda done, total: progress.update(task, completed=done, total=total),
        )
    if as_json:
        options.print_json(result)
    else:
        skipped = f"; skipped {result.skipped_count:,} invalid" if skips_invalid else ""
        print(
            f"{result.path}: {result.token_count:,} {result.dtype} tokens in "
            f"{result.document_count:,} document(s), vocabulary of {result.vocabulary_size:,}"
            + skipped
        )
