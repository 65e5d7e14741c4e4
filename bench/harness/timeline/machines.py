"""Divides the core time of machines among computing, sending, the disk and waiting."""

from __future__ import annotations

import re
from collections import Counter
from itertools import accumulate

from harness.timeline.paths import list_phase_intervals
from harness.timeline.records import HOST_SEARCH, MOVES, Night

COMPUTING, JIT, GC, RPC = "Computing", "JIT compiler", "Garbage collector", "Sending: RPC and TLS threads"
OUTSIDE, DISK, STOLEN, IDLE = "Sending: kernel, other processes", "Disk", "Withheld by the hypervisor", "Waiting"
SAMPLER = "This measurement"
USES = COMPUTING, JIT, GC, RPC, OUTSIDE, DISK, STOLEN, SAMPLER, IDLE
THREAD_PATTERNS = {
    JIT: re.compile(r"C[12] Compiler|Sweeper"),
    GC: re.compile(r"GC Thread|G1 |VM Thread"),
    RPC: re.compile(r"g?rpc|batch-sender"),
}

INPUT, DISPATCH, BARRIER = "An input", "The scheduler, or a proof check's task", "Other tasks of the round"
DRIVER, CLIENT = "A driver", "A client, or a submission"
WAITS = INPUT, DISPATCH, BARRIER, DRIVER, CLIENT
STEP_SECONDS = 0.02


def add_samples(samples: list[dict], key: str, start: float, end: float) -> Counter:
    """Adds up the counters under `key`, each with the share of its interval that lies between `start` and `end`."""
    totals = Counter()
    for sample in samples:
        share = (min(end, sample["end"]) - max(start, sample["start"])) / (sample["end"] - sample["start"])
        if share > 0:
            totals.update({name: share * value for name, value in sample[key].items()})
    return totals


def divide_core_time(samples: list[dict], start: float, end: float) -> Counter:
    """Returns the core-seconds of each of USES."""
    machine, millis = add_samples(samples, "machine", start, end), Counter()
    for thread, thread_millis in add_samples(samples, "running", start, end).items():
        for use, pattern in THREAD_PATTERNS.items():
            millis[use] += thread_millis if pattern.match(thread) else 0
    millis[COMPUTING] = max(0, machine["command"] - millis.total())
    busy_millis = sum(machine[state] for state in ("user", "nice", "system", "irq", "softirq"))
    millis[OUTSIDE] = max(0, busy_millis - machine["command"] - machine["sampler"])
    millis.update({SAMPLER: machine["sampler"], DISK: machine["iowait"]})
    millis.update({STOLEN: machine["steal"], IDLE: machine["idle"]})
    return Counter({use: value / 1e3 for use, value in millis.items()})


def count_overlaps(intervals: list[tuple[float, float]], start: float, end: float) -> list[int]:
    """Returns the number of intervals in each step from `start` to `end`."""
    step_count = round((end - start) / STEP_SECONDS)
    changes = [0] * (step_count + 1)
    for interval in intervals:
        first, last = (min(step_count, max(0, round((time - start) / STEP_SECONDS))) for time in interval)
        changes[first] += 1
        changes[max(first, last)] -= 1
    return list(accumulate(changes))[:step_count]


def divide_idle_slots(nights: list[Night], slot_count: int, start: float, end: float) -> Counter:
    """Returns the slot-seconds without a running task, by WAITS.

    A slot for which a task exists waits for the scheduler, or runs a task of a proof check, which no driver logs.
    The others are divided among the states of the open nights.
    """
    running, fetching, scheduled, jobs, searches, open_nights = [], [], [], [], [], []
    for night in nights:
        open_nights.append((night.submitted, night.finished))
        searches += [times for phase, *times in list_phase_intervals(night) if phase in (HOST_SEARCH, MOVES)]
        for each in night.rounds:
            jobs.append((each.job_start, each.job_end))
            first_starts = [each.job_end] * each.task_count
            for attempt in each.attempts:
                first_starts[attempt.task_index] = min(first_starts[attempt.task_index], attempt.start)
                run_start = attempt.start + attempt.input_seconds
                fetching.append((attempt.start, run_start))
                running.append((run_start, run_start + attempt.run_seconds))
                scheduled.append((run_start + attempt.run_seconds, attempt.end))
            scheduled += [(each.job_start, first_start) for first_start in first_starts]
    series = (count_overlaps(each, start, end) for each in (running, fetching, scheduled, jobs, searches, open_nights))
    slots = Counter()
    for running_count, fetching_count, scheduled_count, job_count, search_count, night_count in zip(*series):
        idle_count = max(0, slot_count - running_count - fetching_count)
        spare_count = max(0, idle_count - scheduled_count)
        slots.update({INPUT: fetching_count, DISPATCH: idle_count - spare_count})
        states = {BARRIER: job_count, DRIVER: max(0, search_count - job_count)}
        states[CLIENT] = max(0, night_count - search_count) if night_count else 1
        slots.update({wait: spare_count * count / (sum(states.values()) or 1) for wait, count in states.items()})
    return Counter({wait: count * STEP_SECONDS for wait, count in slots.items()})
