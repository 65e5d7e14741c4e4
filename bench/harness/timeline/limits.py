"""The least time in which the workers could do the tasks of a load."""

from __future__ import annotations

import math
from dataclasses import dataclass

from harness.timeline.paths import estimate_work_seconds
from harness.timeline.records import Night


@dataclass(frozen=True)
class Demand:
    submitted: float
    cpu_seconds: float
    # The sum of the longest task of each round.
    chain_seconds: float


def measure_demand(night: Night, cpu_share: float, slowness_by_worker: dict[str, float]) -> Demand:
    """Counts only the attempts that supplied results, and of their run time only `cpu_share`."""
    results_by_round = [[attempt for attempt in each.attempts if attempt.succeeded] for each in night.rounds]
    run_seconds = sum(attempt.run_seconds for results in results_by_round for attempt in results)
    chain_seconds = sum(
        max((estimate_work_seconds(attempt, slowness_by_worker) for attempt in results), default=0)
        for results in results_by_round
    )
    return Demand(night.submitted, cpu_share * run_seconds, cpu_share * min(run_seconds, chain_seconds))


def simulate_ideal_schedule(demands: list[Demand], core_count: int, keeps_chains: bool) -> list[float]:
    """Returns the ascending times of the nights if the least remaining work runs first, and nothing else takes time.

    With `keeps_chains`, no night is faster than its chain. Otherwise its work divides among all cores.
    """
    arrivals = sorted(demands, key=lambda demand: demand.submitted, reverse=True)
    open_nights: list[tuple[float, Demand]] = []
    time, seconds = 0.0, []
    while arrivals or open_nights:
        open_nights.sort(key=lambda night: night[0])
        rates, free_cores = [], float(core_count)
        for _, demand in open_nights:
            max_rate = demand.cpu_seconds / demand.chain_seconds if keeps_chains and demand.chain_seconds else math.inf
            rates.append(min(free_cores, max_rate))
            free_cores -= rates[-1]
        durations = [work / rate if rate > 0 else math.inf for (work, _), rate in zip(open_nights, rates)]
        arrival_delay = max(0.0, arrivals[-1].submitted - time) if arrivals else math.inf
        step = min([arrival_delay, *durations])
        time += step
        seconds += [time - demand.submitted for (_, demand), each in zip(open_nights, durations) if each <= step]
        open_nights = [
            (work - rate * step, demand)
            for (work, demand), rate, duration in zip(open_nights, rates, durations)
            if duration > step
        ]
        if arrival_delay <= step:
            open_nights.append((arrivals[-1].cpu_seconds, arrivals.pop()))
    return sorted(seconds)
