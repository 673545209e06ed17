"""Finds the workers whose network links delay a step (journal/slow-links.md)."""

from collections.abc import Mapping
from statistics import median_high

from soapstone.controller.nodes.calibration import NodeWork
from soapstone.controller.nodes.speeds import MIN_STORE_DELAY_FRACTION
from soapstone.protocol.messages import StepStored
from soapstone.spec.cluster import Node

MIN_SLOWDOWN_FACTOR = 3.0


def compute_link_delays(
    reports: Mapping[str, StepStored], nodes: Mapping[str, Node], step_seconds: float
) -> dict[str, float]:
    """Return the extra seconds for which each worker with a slow link has received payloads.

    A worker's best rate from any one peer is low only if its own end is slow. The expected rate is
    the median worker's, and less for a slower link in the profile `nodes[name]` or a slower CPU.
    """
    measured = {
        name: report
        for name, report in reports.items()
        if report.receive_rate and report.work.busy_seconds > 0 and report.work.gflop_per_core > 0
    }
    if not measured:
        return {}
    cpu_speeds = {
        name: NodeWork.sum_steps(nodes[name], step_seconds, [report.work]).compute_rate()
        for name, report in measured.items()
    }
    median_cpu_speed = median_high(cpu_speeds.values())
    median_gbit_s = median_high(nodes[name].network_gbit_s for name in measured)
    median_rate = median_high(report.receive_rate for report in measured.values())
    delays = {}
    for name, report in measured.items():
        ratios = (cpu_speeds[name] / median_cpu_speed, nodes[name].network_gbit_s / median_gbit_s)
        expected_rate = median_rate * min(1.0, *ratios)
        seconds = report.received_bytes * (1 / report.receive_rate - 1 / expected_rate)
        is_slow = MIN_SLOWDOWN_FACTOR * report.receive_rate < expected_rate
        if is_slow and seconds > MIN_STORE_DELAY_FRACTION * step_seconds:
            delays[name] = min(seconds, step_seconds)
    return delays
