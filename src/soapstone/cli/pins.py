"""Commands that keep, release and share stored steps: `pin`, `unpin` and `share`."""

from typing import Annotated

import typer

from soapstone.cli import options
from soapstone.cli.connection import create_client, open_job

RequiredStep = Annotated[
    int, typer.Option("--step", min=1, max=options.MAX_INTEGER, help="See `checkpoints`.")
]

# Other pins end with the export, backup or resume that they serve.
_RELEASED_PREFIXES = (
    "pinned-",
    "kept-",
    "keep-step-",
    "recent-",
    "spike-",
    "verified-",
    "restored-",
)


def run_pin(
    reference: options.JobReference,
    step: options.Step = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Keep a stored step until `unpin` or `delete`."""
    from soapstone.outputs.export import PinnedStep

    with (
        open_job(reference, address, ca_file, is_writing=True) as (client, job_id),
        PinnedStep(client, job_id, step) as pinned,
    ):
        client.pin_step(job_id, f"pinned-{pinned.step}", pinned.step, lifetime_seconds=None)
    print(f"{reference}: step {pinned.step} is pinned")


def run_unpin(
    reference: options.JobReference,
    step: RequiredStep,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Release a step that `pin`, the job's settings or a loss spike has kept."""
    with open_job(reference, address, ca_file, is_writing=True) as (client, job_id):

        def read_pins() -> dict[int, tuple[str, ...]]:
            return {item.row.metrics.step: item.pins for item in client.list_checkpoints(job_id)}

        # A step without a reachable copy is not listed, so the usual names are always removed.
        names = {f"{prefix}{step}" for prefix in _RELEASED_PREFIXES}
        names.update(n for n in read_pins().get(step, ()) if n.startswith(_RELEASED_PREFIXES))
        for name in sorted(names):
            client.unpin_step(job_id, name)
        remaining_names = read_pins().get(step)
    if remaining_names is None:
        print(f"{reference}: step {step} is not stored any more")
    else:
        cause = f"for {', '.join(remaining_names)}" if remaining_names else "as the latest step"
        print(f"{reference}: step {step} is unpinned, and still stored {cause}")


def run_share(
    job_id: options.JobId,
    users: Annotated[list[str], typer.Option("--user", metavar="NAME...", help="The accounts.")],
    further_users: Annotated[list[str] | None, typer.Argument(hidden=True)] = None,
    is_revoked: Annotated[bool, typer.Option("--revoke", help="End their access.")] = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Let other users export and evaluate a job, and resume from it."""
    client = create_client(address, ca_file)
    status = client.share_job(job_id, [*users, *(further_users or ())], not is_revoked)
    print(f"{job_id}: shared with {', '.join(status.shared_with) or 'no user'}")
