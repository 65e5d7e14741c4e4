"""The state that all checks share: an index of the history, and the findings."""

import collections
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .history import Event, read_history, select_events

Output = dict[str, Any]
"""The files of one output directory at the end of a request."""

Problem = tuple[str, str | None]
"""The name of an input file, and one of its clusters or None for all of it."""

Interval = tuple[float, float]


class Findings:
    def __init__(self) -> None:
        self.count_by_rule: collections.Counter[str] = collections.Counter()
        self.violations_by_rule: dict[str, list[str]] = collections.defaultdict(list)

    def check_rule(self, rule: str, holds: bool, event: Event, detail: object = "") -> None:
        self.count_by_rule[rule] += 1
        if not holds:
            request = f"{event['operation']} {event.get('interface', '')}".strip()
            self.violations_by_rule[rule].append(f"line {event['line']} ({request}): {detail}")


@dataclass(frozen=True)
class Submission:
    event: Event
    problem: Problem
    is_stored: bool


class HistoryIndex:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.events = read_history(directory)
        self.other_team_requests = [event for event in self.events if "credentials" in event]
        self.requests = [event for event in self.events if "interface" in event and "credentials" not in event]
        self.faults = select_events(self.events, "fault")
        self.submission_by_run: dict[str, Submission] = {}
        self._requests_by_key: dict[tuple[str, str], list[Event]] = collections.defaultdict(list)
        for event in self.requests:
            for run_id in event.get("run_ids", []):
                self._requests_by_key[run_id, event["operation"]].append(event)
            for output in event["outputs"] if "input" in event else []:
                if "run_id" in output:
                    problem = (Path(event["input"]).name, output["cluster"])
                    self.submission_by_run[output["run_id"]] = Submission(event, problem, output["submitted"])

    def list_requests(self, run_id: str, *operations: str) -> list[Event]:
        return [event for operation in operations for event in self._requests_by_key[run_id, operation]]

    def is_stored(self, run_id: str, time: float) -> bool:
        """Returns whether the cluster had confirmed the run to a request that ended before `time`."""
        submission = self.submission_by_run.get(run_id)
        return submission is not None and submission.is_stored and submission.event["end"] < time

    def may_be_deleted(self, run_id: str, time: float) -> bool:
        deletions = self.list_requests(run_id, "delete")
        return any(event["start"] < time and "still running" not in event.get("stderr", "") for event in deletions)

    def list_outages(self, *node_prefixes: str) -> list[Interval]:
        """Returns the time from each fault or restart of such a node to the next healthy state."""
        recoveries = select_events(self.events, "recovery")
        return [
            (fault["start"], next((event["end"] for event in recoveries if event["start"] >= fault["end"]), math.inf))
            for fault in select_events(self.events, "fault", "change")
            if fault.get("node", "").startswith(node_prefixes)
        ]


def avoids_temporary_host(result: dict[str, Any]) -> bool:
    """A plan that the existing hosts can execute is preferred to those on fewer hosts that need a further one."""
    rows = [row for row in result.get("trade_offs", []) if row["hosts"] < result["hosts"]]
    return bool(rows) and result["temporary_hosts"] == 0 and all(row["temporary_hosts"] > 0 for row in rows)


def has_new_result(event: Event, output: Output) -> bool:
    return output.get("result_time", 0) >= event["start"] - 0.01


def list_new_results(event: Event) -> list[Output]:
    """Returns the outputs of single runs whose result the request has written."""
    return [output for output in event.get("outputs", []) if "run_id" in output and has_new_result(event, output)]
