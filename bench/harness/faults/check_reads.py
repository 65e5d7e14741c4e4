"""Checks each read of a run against every reply that ended before the read began."""

import collections

from .check_outputs import Round
from .findings import Findings, HistoryIndex, Interval, avoids_temporary_host, list_new_results
from .history import Event, select_events
from .observations import Observation, collect_reads, list_effects

CLOSE_TIMEOUT_SECONDS = 3
"""A cluster needs a leader to close a run, so only the time without a fault of a master counts."""


def check_reads(index: HistoryIndex, findings: Findings, rounds_by_run: dict[str, dict[int, Round]]) -> None:
    for event in select_events(index.requests, "list"):
        run_ids = [status["run_id"] for status in event.get("statuses", [])]
        findings.check_rule("list has no duplicate", len(run_ids) == len(set(run_ids)), event)
    outages = merge_intervals(index.list_outages("m"))
    for run_id, reads in collect_reads(index).items():
        if run_id in index.submission_by_run:
            RunChecker(index, findings, run_id, rounds_by_run[run_id], outages).check_reads(reads)


def merge_intervals(intervals: list[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return merged


def may_act_between(event: Event, start_time: float, end_time: float) -> bool:
    """A resume without a definite reply may take effect at any later time."""
    reasons = {output["result"]["stop_reason"] for output in list_new_results(event)}
    is_acknowledged = reasons and not {"cluster_unreachable", "failed"} & reasons and event["exit"] in (0, 5, 6, 7)
    return event["start"] <= end_time and (event["end"] >= start_time or not is_acknowledged)


class RunChecker:
    def __init__(
        self, index: HistoryIndex, findings: Findings, run_id: str, rounds: dict[int, Round], outages: list[Interval]
    ) -> None:
        self._index, self._findings = index, findings
        self._run_id, self._rounds, self._outages = run_id, rounds, outages
        self._submission = index.submission_by_run[run_id].event
        self._resumes = index.list_requests(run_id, "resume")
        # What the replies before the present read have established.
        self._exists = self._is_deleted = False
        self._last_round_number = -1
        self._last_stop: Observation | None = None

    def check_reads(self, reads: list[Observation]) -> None:
        observations = reads + list_effects(self._index, self._run_id)
        pending = collections.deque(sorted(observations, key=lambda observation: observation.event["end"]))
        for read in sorted(reads, key=lambda read: read.event["start"]):
            while pending and pending[0].event["end"] < read.event["start"]:
                self._apply_observation(pending.popleft())
            self._check_existence(read)
            if read.state != "missing":
                self._check_round(read)
                self._check_state(read)
                self._check_deadline(read)

    def _check_rule(self, rule: str, holds: bool, read: Observation, detail: object = "") -> None:
        self._findings.check_rule(rule, holds, read.event, "" if holds else f"{self._run_id} {read.state} {detail}")

    def _apply_observation(self, observation: Observation) -> None:
        self._is_deleted |= observation.state == "deleted"
        self._exists |= observation.state != "missing"
        number, event = observation.round_number, observation.event
        # fetch computes round 0 itself for a run that has none.
        if number is not None and (number > 0 or event["operation"] != "fetch"):
            self._last_round_number = max(self._last_round_number, number)
        is_stop = observation.state not in ("running", "missing", "unknown", "deleted")
        if is_stop and (not self._last_stop or event["start"] > self._last_stop.event["start"]):
            self._last_stop = observation

    def _check_existence(self, read: Observation) -> None:
        if self._is_deleted:
            self._check_rule("A deleted run stays deleted", read.state == "missing", read)
        if self._exists:
            is_kept = read.state != "missing" or self._index.may_be_deleted(self._run_id, read.event["end"])
            self._check_rule("A stored run is kept until it is deleted", is_kept, read)

    def _check_round(self, read: Observation) -> None:
        if read.round_number is not None:
            detail = f"round {read.round_number} after {self._last_round_number}"
            self._check_rule("No read has an older round", read.round_number >= self._last_round_number, read, detail)
        if "hosts" in read.status and read.round_number in self._rounds:
            row = self._rounds[read.round_number]
            has_bound = read.status["lower_bound"] == row["lower_bound"]
            self._check_rule("A status has the bound of its round", has_bound, read)
            detail = (self._index.submission_by_run[self._run_id].problem, read.status["hosts"], row["hosts"])
            has_best_hosts = read.status["hosts"] <= row["hosts"] or any(
                output["result"]["hosts"] == read.status["hosts"] and avoids_temporary_host(output["result"])
                for request in self._index.list_requests(self._run_id, "solve", "resume", "fetch")
                for output in list_new_results(request)
            )
            self._check_rule("A status has no more hosts than its round", has_best_hosts, read, detail)

    def _check_state(self, read: Observation) -> None:
        event, stop = read.event, self._last_stop
        if stop and read.state != "unknown" and not self._may_be_resumed(stop.event["start"], event["end"]):
            is_kept = read.state.split("_")[0] == stop.state.split("_")[0]
            self._check_rule("A stop is kept until a resume", is_kept, read, f"after line {stop.event['line']}")
        # A resume may follow the cancellation before its reply is read.
        if event["operation"] == "cancel" and not self._may_be_resumed(event["start"], event["end"]):
            self._check_rule("cancel stops the run", read.state not in ("running", "detached"), read)
        if read.state == "cancelled":
            cancels = self._index.list_requests(self._run_id, "cancel")
            cancels += [self._submission] if self._submission.get("signal") == "SIGINT" else []
            is_requested = any(cancel["start"] < event["end"] for cancel in cancels)
            self._check_rule("Only a cancel cancels a run", is_requested, read)
        self._check_rule("No run fails", read.state not in ("failed", "tasks_failed"), read, read.status.get("cause"))

    def _may_be_resumed(self, start_time: float, end_time: float) -> bool:
        return any(may_act_between(resume, start_time, end_time) for resume in self._resumes)

    def _check_deadline(self, read: Observation) -> None:
        event, submission = read.event, self._submission
        requests = [request for request in [submission, *self._resumes] if request["start"] < event["end"]]
        deadlines = [request["start"] + request["deadline"] for request in requests if "deadline" in request]
        if read.state == "running" and event["start"] > max(deadlines):
            delay = event["start"] - max(deadlines)
            delay -= sum(max(0, min(end, event["start"]) - max(start, max(deadlines))) for start, end in self._outages)
            self._check_rule("A run ends by its deadline", delay < CLOSE_TIMEOUT_SECONDS, read, f"{delay:.1f} s late")
        if read.state.startswith("deadline"):
            # The reserve for the result and the share of the migration phase may end a run before its deadline.
            limited_requests = [request for request in requests if "deadline" in request]
            is_due = any(event["end"] > request["start"] + 0.25 * request["deadline"] for request in limited_requests)
            self._check_rule("No run ends long before its deadline", is_due, read)
