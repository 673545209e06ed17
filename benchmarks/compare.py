"""Time Soapstone and named PyTorch set-ups alternately on the same cores.

    python benchmarks/compare.py --model llama_135m --setups stock tuned durable --rounds 3

The set-ups are in torch_setups.toml: `stock` and `tuned` save nothing; `durable` (direct writes)
and `dcp` (torch.distributed.checkpoint) save two copies of every step. All but `stock` need g++ and
tcmalloc (Debian: libtcmalloc-minimal4). Checkpoints go to TMPDIR, which must be on a disk.
Standard output has every run, a table of medians and, on the last line, one JSON object.
"""

import argparse
import json
import os
import shlex
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from statistics import mean, median

BENCHMARKS = Path(__file__).resolve().parent
SETTINGS = tomllib.loads((BENCHMARKS / "torch_setups.toml").read_text())
SOAPSTONE = "soapstone"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--model", choices=SETTINGS["models"], default="llama_135m")
    add("--precision", choices=SETTINGS["setups"], default="fp32")
    add("--setups", nargs="+", choices=SETTINGS["setups"]["fp32"], default=["tuned", "durable"])
    add("--rounds", type=int, default=3)
    add("--warm-up-steps", type=int, default=2, help="steps before the measured ones")
    add("--timed-steps", type=int, default=3, help="steps measured in each run")
    add("--cores", type=int, default=16, help="the first cores of this process's affinity set")
    add("--torch-options", default="", metavar="'--ranks 8 ...'", help="override every set-up")
    add("--soapstone-options", default="", metavar="'--nodes 4 ...'", help="for main_job.py")
    add("--torch-only", action="store_true", help="do not run Soapstone")
    options = parser.parse_args()
    for name in set(options.setups) - set(SETTINGS["setups"][options.precision]):
        parser.error(f"--setups {name} is not defined for --precision {options.precision}")
    if options.cores > (core_count := len(os.sched_getaffinity(0))):
        parser.error(f"--cores {options.cores} exceeds the {core_count} available cores")
    return options


def build_commands(options: argparse.Namespace, directory: Path) -> dict[str, list[object]]:
    """Return the command of each contestant by name, in the order of one round."""
    model = SETTINGS["models"][options.model]
    job = ["--config", BENCHMARKS / "models" / f"{options.model}.json", *model["job"].split()]
    job += ["--precision", options.precision]
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[: options.cores]))
    commands: dict[str, list[object]] = {}
    step_count = options.warm_up_steps + options.timed_steps
    if not options.torch_only:
        commands[SOAPSTONE] = [
            *(sys.executable, BENCHMARKS / "main_job.py", *job, "--cores", options.cores),
            *("--steps", step_count + 1, "--warm-up-steps", options.warm_up_steps),
            *("--reference-directory", directory / "reference"),
            *shlex.split(options.soapstone_options),
        ]
    for name in options.setups:
        setup = SETTINGS["setups"][options.precision][name].format(**model, **SETTINGS["common"])
        commands[name] = [
            *("taskset", "-c", cores, sys.executable, BENCHMARKS / "torch_baseline.py", *job),
            *("--steps", step_count, *setup.split()),
            *shlex.split(options.torch_options),
        ]
    return commands


def run_benchmark(command: list[object]) -> dict:
    """Run `command` in an empty directory, which receives checkpoints; return its JSON result."""
    arguments = list(map(str, command))
    with tempfile.TemporaryDirectory(prefix="soapstone-compare-run-") as directory:
        process = subprocess.run(arguments, cwd=directory, stdout=subprocess.PIPE, text=True)
    os.sync()  # Keep this run's deletions out of the next run's time.
    if process.returncode:
        raise SystemExit(f"exit status {process.returncode} from: {shlex.join(arguments)}")
    return json.loads(process.stdout.splitlines()[-1])


def get_token_rate(options: argparse.Namespace, name: str, result: dict) -> float:
    """Return the tokens/s of the timed steps. PyTorch's own figure omits only its first step."""
    if name == SOAPSTONE:
        return result["tokens_per_second"]
    seconds = result["step_seconds"]
    speedup = mean(seconds[1:]) / mean(seconds[options.warm_up_steps :])
    return round(result["tokens_per_second"] * speedup, 1)


def summarize_rates(rates: dict[str, list[float]]) -> dict[str, dict]:
    """Return each contestant's rates, their median, and Soapstone's median divided by it."""
    summary: dict[str, dict] = {}
    for name, values in rates.items():
        summary[name] = {"tokens_per_second": values, "median": round(median(values), 1)}
        if SOAPSTONE in rates:
            summary[name]["ratio"] = round(median(rates[SOAPSTONE]) / median(values), 3)
    return summary


def print_table(summary: dict[str, dict]) -> None:
    print("\n| Set-up | Tokens/s in each round | Median | Soapstone / set-up |\n|---|---|---|---|")
    for name, row in summary.items():
        rates = ", ".join(map(str, row["tokens_per_second"]))
        print(f"| {name} | {rates} | {row['median']} | {row.get('ratio', '')} |")


def describe_processor() -> dict[str, object]:
    """Return the CPU's identity and the vector extensions on which the ratios depend."""
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    fields = {key.strip(): value.strip() for key, _, value in (x.partition(":") for x in lines)}
    extensions = {"avx2", "avx512f", "avx512_bf16", "amx_bf16"} & {*fields.get("flags", "").split()}
    identity = {key: fields.get(key) for key in ("model name", "cpu family", "model")}
    return identity | {"extensions": sorted(extensions)}


def main() -> None:
    options = parse_arguments()
    rates: dict[str, list[float]] = {}
    with tempfile.TemporaryDirectory(prefix="soapstone-compare-") as directory:
        commands = build_commands(options, Path(directory))
        for round_number in range(1, options.rounds + 1):
            for name, command in commands.items():
                result = run_benchmark(command)
                rates.setdefault(name, []).append(get_token_rate(options, name, result))
                print(f"round {round_number} {name}: {json.dumps(result)}", flush=True)
    summary = summarize_rates(rates)
    print_table(summary)
    print(json.dumps({"options": vars(options), "cpu": describe_processor(), "results": summary}))


if __name__ == "__main__":
    main()
