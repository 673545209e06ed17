"""Time the passes of one layer's experts, with weights and accumulators cold in DRAM.

    taskset -c 0-3 python -m benchmarks.experts examples/qwen3_30b_a3b/config.json --routes FILE

`benchmarks.trained_router` writes the routes; without them, routing is even. Times are medians, in
core-microseconds a token. The peak is that of float32 FMAs, measured between the rounds.
"""

import argparse
import json
import time
from pathlib import Path

import numpy as np

from benchmarks.step import start_pool
from soapstone.graph.operator import Pass
from soapstone.kernels import peak
from soapstone.kernels.threadpool import pool
from tests.support.experts import ExpertLayer, draw_experts

SAMPLE_TOKENS = 2048
PASS_NAMES = ("forward", "input gradient", "down gradient", "gate and up gradient")


def create_micro_batches(layer: ExpertLayer, options: argparse.Namespace) -> list:
    """Return the micro-batches of one weight-gradient call."""
    token_count = options.micro_batches * options.samples * SAMPLE_TOKENS
    top_k = layer.operator.inputs[1].features.size // 2
    if options.routes:
        experts = np.resize(np.load(options.routes)[options.layer], (token_count, top_k))
    else:
        shares = np.ones(layer.operator.dimensions[0].size)
        experts = draw_experts(layer.generator, token_count, top_k, shares)
    return list(map(layer.create_micro_batch, np.split(experts, options.micro_batches)))


def time_launches(layer: ExpertLayer, work: Pass, micro_batches: list) -> list[float]:
    """Return the seconds of each launch of `work`, summed over the micro-batches."""
    with pool.record_launches() as launches:
        layer.run_pass(work, micro_batches)
    times = [time.perf_counter()]
    for launch in launches:
        launch()
        times.append(time.perf_counter())
    call_count = 1 if work.run_merged else len(micro_batches)
    return np.diff(times).reshape(call_count, -1).sum(axis=0).tolist()


def report_precision(options: argparse.Namespace, precision: str) -> None:
    """Print each pass's time, with those of its launches, and the rate of all."""
    config = json.loads(options.config.read_text()) | {"num_hidden_layers": 1}
    layer = ExpertLayer(config, precision, [SAMPLE_TOKENS] * options.samples)
    micro_batches = create_micro_batches(layer, options)
    rounds = []
    peaks = []
    for _ in range(options.rounds + 1):
        rounds.append([time_launches(layer, work, micro_batches) for work in layer.passes])
        peaks.append(peak.measure_fma_peak(0.05) / pool.get_thread_count())
    token_count = options.samples * SAMPLE_TOKENS
    scale = 1e6 * pool.get_thread_count() / (token_count * len(micro_batches))
    total = 0.0
    for name, seconds in zip(PASS_NAMES, zip(*rounds[1:], strict=True), strict=True):
        parts = scale * np.median(seconds, axis=0)
        total += parts.sum()
        print(f"  {name}: {parts.sum():.0f} =", " + ".join(f"{part:.1f}" for part in parts))
    rate = sum(work.cost.flops for work in layer.passes) / token_count / total / 1e3
    print(f"{precision}: {total:.0f}, {rate:.0f} GOP/s a core; peak {np.median(peaks):.0f}")


def main() -> None:
    """Time each precision."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("--precisions", nargs="+", default=["bf16", "int8"])
    parser.add_argument("--routes", type=Path)
    parser.add_argument("--layer", type=int, default=2, help="of the routes")
    parser.add_argument("--samples", type=int, default=1, help="in a micro-batch")
    parser.add_argument("--micro-batches", type=int, default=4, help="in a weight-gradient call")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    start_pool()
    for precision in options.precisions:
        report_precision(options, precision)


if __name__ == "__main__":
    main()
