"""`soapstone tokenize`: text to token files."""

import sys
from pathlib import Path
from typing import Annotated, Literal

import typer

from soapstone.cli import options
from soapstone.cli.paths import refuse_url


def run_tokenize(
    patterns: Annotated[
        list[str],
        typer.Argument(
            metavar="TEXT...",
            help="Text, JSON Lines, Parquet or Arrow: files, globs, URLs, or - for a pipe.",
        ),
    ],
    tokenizer: Annotated[
        str, typer.Option(metavar="NAME", help="A directory, a hub id, or `bytes`.")
    ],
    output: Annotated[
        str,
        typer.Option(
            metavar="PATH",
            help="The token file, with its .idx beside it, or DIRECTORY/ for shards.",
        ),
    ],
    text_key: Annotated[
        str | None, typer.Option(help="The key or column of the text. Default: text.")
    ] = None,
    text_format: Annotated[
        Literal["text", "jsonl", "parquet", "arrow"] | None,
        typer.Option(
            "--format", help="text, jsonl, parquet or arrow. Default: by name and content."
        ),
    ] = None,
    adds_bos: Annotated[
        bool | None,
        typer.Option(
            "--bos/--no-bos", help="Start each document with BOS. Default: as the tokenizer does."
        ),
    ] = None,
    is_chat: Annotated[
        bool,
        typer.Option(
            "--chat", help="Render chats with the tokenizer's template, and mask prompts."
        ),
    ] = False,
    shard_tokens: Annotated[
        int | None, typer.Option(min=1, help="The tokens in each shard. Default: 2^30.")
    ] = None,
    skips_invalid: Annotated[
        bool, typer.Option("--skip-invalid", help="Skip invalid records instead of stopping.")
    ] = False,
    as_json: options.AsJson = False,
) -> None:
    """Write a corpus as token files with document indexes. The same command resumes."""
    from rich.console import Console
    from rich.progress import Progress

    from soapstone.data.tokenize import tokenize_files
    from soapstone.outputs.protection import check_output_path

    refuse_url(Path(output))
    check_output_path("--output", Path(output))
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
            is_chat=is_chat,
            shard_tokens=shard_tokens,
            skips_invalid=skips_invalid,
            report_progress=lambda done, total: progress.update(task, completed=done, total=total),
        )
    if as_json:
        options.print_json(result)
    else:
        parts = [
            f"{result.path}: {result.token_count:,} {result.dtype} tokens in "
            f"{result.document_count:,} document(s), vocabulary of {result.vocabulary_size:,}",
            result.shard_count > 1 and f"{result.shard_count:,} shards",
            is_chat and f"{result.target_count:,} are targets",
            skips_invalid and f"skipped {result.skipped_count:,} invalid",
            result.resumed_token_count and f"resumed after {result.resumed_token_count:,} tokens",
        ]
        print("; ".join(part for part in parts if isinstance(part, str)))
