"""Divides the time of a night among its phases, and among the causes on its critical path."""

from __future__ import annotations

from collections import Counter, defaultdict
from statistics import median

from harness.timeline.records import HOST_SEARCH, MOVES, Attempt, Night, Round

SUBMISSION, PROOF_CHECK, OUTPUT = "Submission", "Copy and proof check", "Output"
PHASES = SUBMISSION, HOST_SEARCH, MOVES, PROOF_CHECK, OUTPUT

CLIENT, ADMISSION, DRIVER = "Client", "Upload, admission, round 0", "Driver"
QUEUE, FAULT, TRANSFER = "Waiting for a slot", "Fault or duplicate", "Inputs, results, combining"
WORK, SLOW_MACHINE = "The last task's work", "A slower machine"
CAUSES = WORK, SLOW_MACHINE, QUEUE, FAULT, TRANSFER, DRIVER, ADMISSION, CLIENT

MIN_COMPARED_TASK_COUNT = 3


def estimate_slowness(nights: list[Night]) -> dict[str, float]:
    """Returns each worker's time per work unit, relative to the median task of the same kind in the same round."""
    ratios_by_worker = defaultdict(list)
    for each in (each for night in nights for each in night.rounds):
        rates_by_kind = defaultdict(list)
        for attempt in each.attempts:
            if attempt.succeeded and attempt.work_units and attempt.run_seconds:
                rates_by_kind[attempt.kind].append((attempt.worker, attempt.run_seconds / attempt.work_units))
        for rates in rates_by_kind.values():
            if len(rates) >= MIN_COMPARED_TASK_COUNT:
                median_rate = median(rate for _, rate in rates)
                for worker, rate in rates:
                    ratios_by_worker[worker].append(rate / median_rate)
    return {worker: median(ratios) for worker, ratios in ratios_by_worker.items()}


def estimate_work_seconds(attempt: Attempt, slowness_by_worker: dict[str, float]) -> float:
    """Returns the run time without what a worker that is slower than the median has added."""
    return attempt.run_seconds / max(1, slowness_by_worker.get(attempt.worker, 1))


def list_phase_intervals(night: Night) -> list[tuple[str, float, float]]:
    """Returns consecutive intervals from the submission to the result. A gap belongs to the round after it."""
    ends = [(SUBMISSION, night.rounds[0].start if night.rounds else night.copied)]
    ends += [(each.phase, each.end) for each in night.rounds]
    ends += [(PROOF_CHECK, night.checked), (OUTPUT, night.finished)]
    intervals, start = [], night.submitted
    for phase, end in ends:
        end = min(max(start, end), night.finished)
        intervals.append((phase, start, end))
        start = end
    return intervals


def divide_job(each: Round, slowness_by_worker: dict[str, float]) -> Counter:
    """Follows the task that ended last. In a job that was cut short, that is an attempt which was stopped."""
    results = [attempt for attempt in each.attempts if attempt.succeeded]
    if len(results) < each.task_count:
        results = each.attempts
    if not results:
        return Counter({QUEUE: each.job_end - each.job_start})
    last = max(results, key=lambda attempt: attempt.end)
    first_start = min(attempt.start for attempt in each.attempts if attempt.task_index == last.task_index)
    work_seconds = estimate_work_seconds(last, slowness_by_worker)
    return Counter(
        {
            QUEUE: first_start - each.job_start,
            FAULT: last.start - first_start,
            WORK: work_seconds,
            SLOW_MACHINE: last.run_seconds - work_seconds,
            TRANSFER: each.job_end - last.start - last.run_seconds,
        }
    )


def divide_critical_path(night: Night, slowness_by_worker: dict[str, float]) -> Counter:
    """Returns the seconds of each of CAUSES, whose sum is the night's time."""
    seconds, time = Counter({CLIENT: night.created - night.submitted}), night.created
    for previous, each in zip([None, *night.rounds], night.rounds):
        gap_cause = ADMISSION if previous is None else DRIVER if previous.log_file == each.log_file else FAULT
        seconds[gap_cause] += each.start - time
        seconds[DRIVER] += each.end - each.start - (each.job_end - each.job_start)
        seconds.update(divide_job(each, slowness_by_worker))
        time = each.end
    seconds[CLIENT] += night.finished - time
    return seconds
