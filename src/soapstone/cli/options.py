"""Arguments and options that several commands share."""

import math
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from soapstone.protocol.api import MAX_SEARCH_SECONDS, Planning
from soapstone.protocol.identity import JOB_ID_PREFIX
from soapstone.spec.errors import InputError, refuse_unwritable, warn_user
from soapstone.spec.plan import Plan, StrategyName
from soapstone.spec.settings import read_text_file
from soapstone.spec.units import parse_bytes

MAX_NODE_COUNT = 1000
MAX_PLAN_BYTES = 256 << 20
MAX_INTEGER = 2**63 - 1


def _parse_size(text: str) -> int:
    try:
        return parse_bytes(text)
    except ValueError as error:
        raise typer.BadParameter(f"{text!r}: {error}") from None


def _check_job_id(text: str) -> str:
    if not text.startswith(JOB_ID_PREFIX):
        raise InputError(f"{text!r} is not a job id; `soapstone status` lists them")
    return text


def _check_ca_file(path: Path | None) -> Path | None:
    if path is not None:
        from soapstone.client.arguments import create_tls_context

        create_tls_context(path, "--ca-file")
    return path


def check_finite(value: float | None) -> float | None:
    """Refuse NaN and infinity, which pass the range check of an option."""
    if value is not None and not math.isfinite(value):
        raise typer.BadParameter(f"{value}: expected a finite number")
    return value


def list_given_options(context: typer.Context, *names: str) -> list[str]:
    """Return the flags of the parameters `names` that the command line itself sets."""
    sources = {name: context.get_parameter_source(name) for name in names}
    given = {name for name, source in sources.items() if source and source.name == "COMMANDLINE"}
    return [parameter.opts[0] for parameter in context.command.params if parameter.name in given]


def build_size_option(name: str, description: str) -> object:
    """Return an option whose value is a size with a unit."""
    return typer.Option(name, parser=_parse_size, metavar="SIZE", help=description)


JobPath = Annotated[Path, typer.Argument(metavar="JOB", help="The job file.")]
JobId = Annotated[str, typer.Argument(callback=_check_job_id, help="The id that `submit` printed.")]
JobReference = Annotated[
    str, typer.Argument(metavar="JOB_ID|DIR", help="A job's id, or the directory of `train`.")
]
OutputPath = Annotated[Path, typer.Option("--output", metavar="DIR", help="The output directory.")]
OptionalOutputPath = Annotated[
    Path | None, typer.Option("--output", metavar="DIR", help="Write the job's files here.")
]
Overrides = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Override a job-file key. May be repeated."),
]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]

Strategy = Annotated[
    StrategyName | None,
    typer.Option(
        "--strategy", help="search (the default), data, fsdp, pipeline, tensor, 3d or random."
    ),
]
SearchSeed = Annotated[
    int, typer.Option("--search-seed", min=0, max=MAX_INTEGER, help="The seed of the search.")
]
SearchSeconds = Annotated[
    float | None,
    typer.Option(
        "--search-seconds",
        metavar="N",
        help="The search time, at most 300. Default: the time of 1 to 3 steps, at most 45 s.",
    ),
]
PlanPath = Annotated[
    Path | None, typer.Option("--plan", metavar="PLAN.json", help="Use a plan that `plan` wrote.")
]
ResumeFrom = Annotated[
    str | None,
    typer.Option(
        "--resume-from",
        metavar="JOB_ID|DIR",
        help="Start from a job, a backup, a full-state export or, except in `submit`, a `train` "
        "directory.",
    ),
]
NewEpoch = Annotated[
    bool,
    typer.Option(
        "--new-epoch",
        help="With --resume-from: end the current epoch, and start the next on the present files.",
    ),
]
ContinueEpoch = Annotated[
    bool,
    typer.Option(
        "--continue-epoch",
        help="With --resume-from: confirm that files which replace others have only new tokens.",
    ),
]
AcceptTimestamps = Annotated[
    bool,
    typer.Option(
        "--accept-timestamps",
        help="Confirm that input files with new modification times or ETags are unchanged.",
    ),
]
Step = Annotated[
    int | None,
    typer.Option("--step", min=1, max=MAX_INTEGER, help="A stored step. Default: the last."),
]

NodeCount = Annotated[
    int | None,
    typer.Option(
        "--nodes",
        min=1,
        max=MAX_NODE_COUNT,
        help="The number of nodes. Default: one for about 16 cores.",
    ),
]
CoresPerNode = Annotated[
    int | None,
    typer.Option(
        "--cores-per-node", min=1, max=1024, help="Default: an equal share of the physical cores."
    ),
]
MemoryPerNode = Annotated[
    int | None,
    build_size_option(
        "--memory-per-node", "Such as 2GiB. Default: an equal share of 90% of the available memory."
    ),
]

Address = Annotated[
    str | None,
    typer.Option(
        "--address",
        envvar="SOAPSTONE_ADDRESS",
        help="The controllers, separated by commas. HOST:PORT means HTTPS, except on loopback.",
    ),
]
CaFile = Annotated[
    Path | None,
    typer.Option(
        "--ca-file",
        envvar="SOAPSTONE_CA_FILE",
        exists=True,
        dir_okay=False,
        callback=_check_ca_file,
        help="The authority that signed the controllers' TLS certificates.",
    ),
]


def build_planning(
    strategy: StrategyName | None,
    search_seed: int,
    plan_path: Path | None,
    search_seconds: float | None = None,
) -> Planning:
    """Return the planning options of the flags with these names."""
    if search_seconds is not None and not 0 <= search_seconds <= MAX_SEARCH_SECONDS:
        raise InputError(f"--search-seconds {search_seconds:g}: expected 0 to {MAX_SEARCH_SECONDS}")
    if search_seconds is not None and (plan_path or strategy not in (None, "search")):
        warn_user(f"--search-seconds {search_seconds:g} affects only --strategy search")
    if search_seed and (plan_path or strategy not in (None, "search", "random")):
        warn_user(f"--search-seed {search_seed} affects only --strategy search and random")
    if plan_path is None:
        return Planning(strategy or "search", search_seed, search_seconds=search_seconds)
    if strategy is not None:
        raise InputError(f"--plan {plan_path} and --strategy {strategy} exclude each other")
    try:
        plan = msgspec.json.decode(read_text_file(plan_path, MAX_PLAN_BYTES), type=Plan)
    except InputError as error:
        raise InputError(f"--plan {error}") from None
    except (ValueError, RecursionError) as error:
        raise InputError(f"--plan {plan_path}: {error}") from None
    return Planning(search_seed=search_seed, plan=plan, search_seconds=search_seconds)


def format_json(value: object) -> str:
    """Return `value` as indented JSON, with a final line break."""
    return msgspec.json.format(msgspec.json.encode(value)).decode() + "\n"


def print_json(value: object) -> None:
    """Print `value` as indented JSON, which is UTF-8 in every locale."""
    sys.stdout.flush()
    sys.stdout.buffer.write(format_json(value).encode())


def write_output(option: str, path: Path, text: str) -> None:
    """Write `text` to the file that `option` names, and create its directory."""
    with refuse_unwritable(option, path):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text, encoding="utf-8")
