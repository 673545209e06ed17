"""The `soapstone` command. Each command imports its heavy dependencies only when it runs."""

import atexit
import gc
import io
import os
import signal
import sys
import warnings
from collections.abc import Callable
from typing import Annotated

import typer

from soapstone.cli import (
    evaluate,
    events,
    export,
    jobs,
    members,
    operations,
    operators,
    plan,
    queue,
    recomputation,
    recovery,
    reference,
    reports,
    samples,
    tokenize,
    train,
)
from soapstone.cli.interrupts import InterruptHandler
from soapstone.cli.paths import refuse_urls
from soapstone.spec.errors import InputError, InputWarning, SoapstoneError, refuse_invalid_unicode
from soapstone.spec.terminal_text import escape_controls

app = typer.Typer(
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"]},
)

COMMANDS: dict[str, dict[str, Callable[..., None]]] = {
    "On this machine": {
        "train": train.run_train,
        "reference": reference.run_reference,
        "plan": plan.run_plan,
        "tokenize": tokenize.run_tokenize,
        "eval": evaluate.run_eval,
    },
    "Jobs on a cluster": {
        "submit": jobs.run_submit,
        "status": reports.run_status,
        "queue": queue.run_queue,
        "usage": queue.run_usage,
        "logs": jobs.run_logs,
        "events": events.run_events,
        "samples": samples.run_samples,
        "pause": jobs.run_pause,
        "resume": jobs.run_resume,
        "cancel": jobs.run_cancel,
        "update": jobs.run_update,
        "delete": jobs.run_delete,
        "checkpoints": reports.run_checkpoints,
        "export": export.run_export,
        "share": jobs.run_share,
        "verify": recomputation.run_verify,
    },
    "Running a cluster": {
        "local": members.run_local,
        "init": operations.run_init,
        "doctor": operations.run_doctor,
        "controller": members.run_controller,
        "node": members.run_node,
        "nodes": reports.run_nodes,
        "profile": reports.run_profile,
        "drain": operators.run_drain,
        "undrain": operators.run_undrain,
        "remove-node": operators.run_remove_node,
        "unquarantine": recomputation.run_unquarantine,
        "rebuild": recomputation.run_rebuild,
        "recover": recovery.run_recover,
    },
}

for panel, functions in COMMANDS.items():
    for name, function in functions.items():
        app.command(name, rich_help_panel=panel)(refuse_urls(function))
app.command("etcd-member", hidden=True)(operations.run_etcd_member)
app.add_typer(operators.user_app, name="user", rich_help_panel="Running a cluster")
app.add_typer(operators.reservation_app, name="reservation", rich_help_panel="Running a cluster")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(version("soapstone"))
        raise typer.Exit


@app.callback()
def _accept_global_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    """Train transformers on CPU clusters. Every step is durable, and no plan changes a bit."""


def main() -> None:
    """Run a command. Exit with 2 for bad input, 1 for other failures and 130 if interrupted."""
    # No kernel uses BLAS, so no process needs OpenBLAS's thread for each CPU.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    os.environ.pop("NUMBA_DISABLE_JIT", None)  # The kernels cannot run in the interpreter.
    atexit.register(gc.freeze)  # The collections at exit would traverse every module, for 0.2 s.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # Names may not fit the locale.
    # A signal is the normal end of a service, also of one that has not installed its handlers yet.
    if sys.argv[1:2] in (["node"], ["controller"]):
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, lambda *_: os._exit(0))
    else:
        InterruptHandler().install()
    warnings.simplefilter("default", InputWarning)
    warnings.formatwarning = lambda message, *_, **__: escape_controls(f"warning: {message}\n")
    try:
        with refuse_invalid_unicode():
            app(prog_name="soapstone")
    except (SoapstoneError, OSError) as error:
        print(escape_controls(f"error: {error}"), file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)
