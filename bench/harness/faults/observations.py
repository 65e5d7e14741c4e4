"""Extracts what the cluster has said about each run."""

import collections
from dataclasses import dataclass, field
from typing import Any

from .findings import HistoryIndex, list_new_results
from .history import Event

GAP_CLOSED_REASONS = ("optimal", "unchecked_bound")


@dataclass(frozen=True)
class Observation:
    event: Event
    state: str
    """A stop reason, or running, missing, deleted, or unknown for a run that exists."""
    round_number: int | None = None
    status: dict[str, Any] = field(default_factory=dict)


def collect_reads(index: HistoryIndex) -> dict[str, list[Observation]]:
    reads_by_run = collections.defaultdict(list)
    for event in index.requests:
        stderr = event.get("stderr", "")
        if "state of the output directory" in stderr:
            continue
        for status in event.get("statuses", []):
            state = status.get("stop_reason", "running")
            if "deleted" in status.get("cause", ""):
                reads_by_run[status["run_id"]].append(Observation(event, "missing"))
            # `status DIR` answers from the directory if that has an optimal result.
            elif event["operation"] != "status" or "directory" not in event or state not in GAP_CLOSED_REASONS:
                round_number = None if status.get("is_partial") else status.get("rounds", -1)
                reads_by_run[status["run_id"]].append(Observation(event, state, round_number, status))
        if event["operation"] == "list" and event["exit"] == 0:
            listed_ids = {status["run_id"] for status in event["statuses"]}
            for run_id, submission in index.submission_by_run.items():
                is_sent = submission.event["start"] < event["end"] and not submission.event.get("is_reference")
                if is_sent and run_id not in listed_ids:
                    reads_by_run[run_id].append(Observation(event, "missing"))
        for run_id in event.get("run_ids", []):
            if f"has no run {run_id}" in stderr or f"Run {run_id} has been deleted" in stderr:
                reads_by_run[run_id].append(Observation(event, "missing"))
        for output in list_new_results(event) if event["operation"] == "fetch" else []:
            # A client writes optimal for an optimal plan, whatever the state of the run.
            reason = output["result"]["stop_reason"]
            state = {"detached": "running", "optimal": "unknown", "unchecked_bound": "unknown"}.get(reason, reason)
            reads_by_run[output["run_id"]].append(Observation(event, state, output["rounds"][-1]["round"]))
    return reads_by_run


def list_effects(index: HistoryIndex, run_id: str) -> list[Observation]:
    """Returns what the replies to the run's changes imply."""
    submission = index.submission_by_run[run_id]
    effects = [Observation(submission.event, "unknown")] if submission.is_stored else []
    effects += [Observation(event, "deleted") for event in index.list_requests(run_id, "delete") if event["exit"] == 0]
    for event in index.list_requests(run_id, "solve", "resume"):
        for output in event["outputs"]:
            if output.get("run_id") != run_id:
                continue
            # A client may compute round 0 itself.
            if len(output.get("rounds", [])) > 1:
                effects.append(Observation(event, "unknown", len(output["rounds"]) - 1))
            if output in list_new_results(event) and output["result"]["stop_reason"] == "cancelled":
                effects.append(Observation(event, "cancelled"))
    return effects
