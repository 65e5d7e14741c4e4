"""Reads the clients' results, the masters' logs and the machines' samples. Times are Unix times or seconds."""

from __future__ import annotations

import gzip
import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

HOST_SEARCH, MOVES = "Host search", "Moves"


@dataclass(frozen=True)
class Attempt:
    task_index: int
    kind: str
    work_units: int
    succeeded: bool
    worker: str
    start: float
    end: float
    input_seconds: float
    run_seconds: float


@dataclass(frozen=True)
class Round:
    number: int
    log_file: Path
    phase: str
    task_count: int
    attempts: list[Attempt]
    # From the start of the plan to the end of the merge.
    start: float
    end: float
    job_start: float
    job_end: float


@dataclass(frozen=True)
class Night:
    name: str
    client: str
    vm_count: int
    result: dict
    rounds: list[Round]
    submitted: float
    created: float
    # When the client had the last round, the checked result, and its files.
    copied: float
    checked: float
    finished: float

    def get_seconds(self) -> float:
        return self.finished - self.submitted

    def list_attempts(self) -> list[Attempt]:
        return [attempt for each in self.rounds for attempt in each.attempts]


def read_objects(directory: Path, pattern: str) -> Iterator[tuple[Path, dict]]:
    """Skips the lines that are not complete JSON objects, such as the last one of a process that was killed."""
    for path in sorted([*directory.rglob(pattern), *directory.rglob(pattern + ".gz")]):
        with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
            yield from ((path, json.loads(line)) for line in file if line.startswith("{") and line.endswith("}\n"))


def parse_round(log_file: Path, record: dict) -> Round:
    fields = {key: value for pair in record["kvpList"] for key, value in pair.items()}
    plan, job, backend, commit, merge = (
        int(fields[f"{name}_micros"]) / 1e6 for name in ("plan", "job", "backend", "commit", "merge")
    )
    end = record["timestamp"] / 1e3
    job_start = end - merge - commit - job
    tasks = [row.split(" ") for row in fields["tasks"].split(";")]
    attempts = []
    for row in filter(None, fields["attempts"].split(";")):
        index, outcome, *micros, worker = row.split(" ", 6)
        start, attempt_end, input_seconds, run_seconds = (int(each) / 1e6 for each in micros)
        kind, _, work_units = tasks[int(index)]
        times = job_start + start, job_start + attempt_end, input_seconds, run_seconds
        attempts.append(Attempt(int(index), kind, int(work_units), outcome == "SUCCEEDED", worker, *times))
    phase = MOVES if all(kind.startswith("migration") for kind, *_ in tasks) else HOST_SEARCH
    number = int(fields["round"])
    return Round(number, log_file, phase, len(tasks), attempts, job_start - plan, end, job_start, job_start + backend)


def read_nights(directory: Path) -> list[Night]:
    """Returns the nights that have a result, by ascending time."""
    rounds_by_run = defaultdict(list)
    for path, record in read_objects(directory, "*.log"):
        # A master warms up on runs without an id.
        if record.get("formattedMessage") == "Merged a round" and "run_id" in record["mdc"]:
            rounds_by_run[record["mdc"]["run_id"]].append(parse_round(path, record))
    nights = []
    for path, line in read_objects(directory, "results.jsonl"):
        if "error" not in line:
            result, submitted = line["result"], line["submit_unix_seconds"]
            rounds = sorted(rounds_by_run[result["run_id"]], key=lambda each: each.end)
            created, finished = submitted + line["created_seconds"], submitted + line["seconds"]
            # The listener may get the last round after the result.
            checked = min(finished, line["started_unix_seconds"] + result["wall_seconds"])
            copied = min(checked, line["committed_rounds"][-1]["unix_seconds"])
            times = submitted, created, copied, checked, finished
            nights.append(Night(line["name"], str(path.parent), line["vms"], result, rounds, *times))
    return sorted(nights, key=Night.get_seconds)


def read_samples(directory: Path) -> dict[str, list[dict]]:
    """Returns the lines of bench/sample-machine by the name of the machine."""
    samples_by_machine = defaultdict(list)
    for path, sample in read_objects(directory, "*.samples"):
        samples_by_machine[path.name.partition(".samples")[0]].append(sample)
    return samples_by_machine
