"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from soapstone.protocol.api import Planning
from soapstone.spec.errors import InputError
from soapstone.spec.plan import Plan, StrategyName
from soapstone.spec.units import parse_bytes

DEFAULT_NODE_COUNT = 2
MAX_NODE_COUNT = 1000


def _parse_size(text: str) -> int:
    try:
        return parse_bytes(text)
    except ValueError as error:
        raise typer.BadParameter(f"{text!r}: {error}") from None


def build_size_option(name: str, description: str) -> object:
    """Return an option whose value is a size with a unit."""
    return typer.Option(name, parser=_parse_size, metavar="SIZE", help=description)


JobPath = Annotated[Path, typer.Argument(metavar="JOB", help="The job file.")]
JobId = Annotated[str, typer.Argument(help="The id that `submit` printed.")]
JobReference = Annotated[
    str, typer.Argument(metavar="JOB_ID|DIR", help="A job's id, or the directory of `train`.")
]
OutputPath = Annotated[Path, typer.Option("--output", metavar="DIR", help="Where files go.")]
OptionalOutputPath = Annotated[
    Path | None, typer.Option("--output", metavar="DIR", help="Write the job's files here.")
]
Overrides = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Override a job-file key. May be repeated."),
]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]

Strategy = Annotated[
    StrategyName | None, typer.Option("--strategy", help="The kind of plan. Default: search.")
]
SearchSeed = Annotated[int, typer.Option("--search-seed", min=0, help="The seed of the search.")]
PlanPath = Annotated[
    Path | None, typer.Option("--plan", metavar="PLAN.json", help="Use a plan that `plan` wrote.")
]
ResumeFrom = Annotated[
    str | None,
    typer.Option(
        "--resume-from",
        metavar="JOB_ID|DIR",
        help="Start from the full state of another job, a `train` directory or a backup.",
    ),
]
Step = Annotated[int | None, typer.Option("--step", min=1, help="A kept step. Default: the last.")]

NODES_OPTION = typer.Option("--nodes", min=1, max=MAX_NODE_COUNT, help="Nodes on this machine.")
NodeCount = Annotated[int, NODES_OPTION]
CoresPerNode = Annotated[
    int | None,
    typer.Option("--cores-per-node", min=1, max=1024, help="Default: an equal share of the cores."),
]
MemoryPerNode = Annotated[
    int | None,
    build_size_option("--memory-per-node", "Such as 2GiB. Default: an equal share of free memory."),
]

Address = Annotated[
    str | None,
    typer.Option(
        "--address",
        envvar="SOAPSTONE_ADDRESS",
        help="The controllers, separated by commas.",
    ),
]
CaFile = Annotated[
    Path | None,
    typer.Option(
        "--ca-file",
        envvar="SOAPSTONE_CA_FILE",
        exists=True,
        dir_okay=False,
        help="The authority that signed the controllers' TLS certificates.",
    ),
]


def build_planning(
    strategy: StrategyName | None, search_seed: int, plan_path: Path | None
) -> Planning:
    """Return the planning options of `--strategy`, `--search-seed` and `--plan`."""
    if plan_path is None:
        return Planning(strategy or "search", search_seed)
    if strategy is not None:
        raise InputError(f"--plan {plan_path} and --strategy {strategy} exclude each other")
    try:
        plan = msgspec.json.decode(plan_path.read_text(encoding="utf-8-sig"), type=Plan)
    except (OSError, ValueError) as error:
        raise InputError(f"--plan {plan_path}: {error}") from None
    return Planning(search_seed=search_seed, plan=plan)


def print_json(value: object) -> None:
    """Print `value` as indented JSON."""
    print(msgspec.json.format(msgspec.json.encode(value)).decode())
