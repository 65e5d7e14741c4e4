"""The rules that one event decides: exit statuses, causes, deadlines and files."""

import math

from .findings import Findings, HistoryIndex, has_new_result, list_new_results
from .history import Event, select_events

EXIT_STATUS_BY_OUTCOME = {
    "executable": 0, "failed": 1, "not_searched": 5, "moves_not_searched": 5, "cancelled": 6, "hosts_missing": 7,
}


def check_requests(index: HistoryIndex, findings: Findings) -> None:
    for event in select_events(index.events, "crash", "recovery", "no_recovery"):
        findings.check_rule("No node exits, and the cluster recovers", event["operation"] == "recovery", event, event)
    for event in index.requests:
        check_exit(event, index, findings)
        if event["operation"] in ("solve", "resume", "fetch") and event["outputs"]:
            check_result(event, index, findings)
            check_announced_rounds(event, findings)
    for event in index.requests:
        if event.get("is_final") and event["operation"] == "fetch":
            findings.check_rule("Every listed run can be fetched", bool(list_new_results(event)), event, event["exit"])
    final_lists = [event for event in select_events(index.requests, "list") if event["exit"] == 0]
    listed_ids = {status["run_id"] for status in final_lists[-1]["statuses"]}
    for event in select_events(index.events, "probe"):
        if event["exit"] == 0:
            findings.check_rule("An acknowledged probe is kept", event["run_id"] in listed_ids, event, event["run_id"])


def check_exit(event: Event, index: HistoryIndex, findings: Findings) -> None:
    stderr = event.get("stderr", "")
    findings.check_rule("No request hangs", event["exit"] is not None, event)
    findings.check_rule("No internal error", "internal error" not in stderr and "\tat " not in stderr, event, stderr)
    if event["operation"] == "verify":
        findings.check_rule("verify passes", event["exit"] == 0, event, stderr)
    elif event["exit"] in (1, 2):
        cause = stderr + str([output["result"]["cause"] for output in list_new_results(event)])
        findings.check_rule("Each failure has a documented cause", has_real_cause(event, cause, index), event, cause)
    if event["exit"] == 1 and "unreachable" in stderr:
        findings.check_rule("No call gives up before its timeout", event["end"] - event["start"] > 1, event, stderr)
    if event["operation"] == "detach" and event["exit"] == 0:
        is_submitted = all(output.get("submitted", True) for output in event["outputs"])
        findings.check_rule("A detached run has the file submitted", is_submitted, event)


def has_real_cause(event: Event, cause: str, index: HistoryIndex) -> bool:
    """Returns whether `cause` is a documented one, and the history has an event that explains it."""
    if "unreachable" in cause:
        return any(start < event["end"] and event["start"] < end for start, end in index.list_outages("m", "c"))
    if "has no run" in cause or "deleted" in cause:
        return any(
            index.may_be_deleted(run_id, event["end"]) or not index.is_stored(run_id, event["start"])
            for run_id in event["run_ids"]
        )
    return "still running" in cause and event["operation"] == "delete"


def check_result(event: Event, index: HistoryIndex, findings: Findings) -> None:
    output = event["outputs"][0]
    # Without totals, as after the run of one cluster was deleted, the first output is that of one cluster.
    has_result = "result" in output and output.get("cluster") is None
    is_new = has_result and has_new_result(event, output)
    was_killed = event["exit"] is None or not 0 <= event["exit"] < 128
    if was_killed and event["exit"] is not None and event["interface"] == "cli":
        # A JVM that is still starting has no handler for the signal, and no run either.
        is_expected = event.get("signal") == "SIGKILL" or ("signal" in event and not event.get("announced"))
        findings.check_rule("A signal leaves a result once there is a round", is_expected or is_new, event)
    # Only a command that fails may leave no result, or an earlier one with another outcome.
    if not was_killed and (is_new or event["exit"] != 1):
        outcome = output["result"]["outcome"] if has_result else None
        detail = (outcome, event["exit"], event.get("stderr"))
        matches = EXIT_STATUS_BY_OUTCOME.get(outcome) == event["exit"]
        findings.check_rule("The outcome gives the exit status", matches, event, detail)
    must_write = is_new or event["operation"] == "solve"
    if "deadline" in event and must_write and not was_killed and event.get("signal") != "SIGSTOP":
        delay = output.get("result_time", math.inf) - event["start"] - event["deadline"]
        findings.check_rule("The result is on disk by the deadline", delay <= 0, event, f"{delay:.2f} s late")
    if "result" in output:
        names = {"placement.csv", "report.html"}
        if "migrations" in output["result"]:
            names |= {"migrations.csv", "hosts.csv"}
            submission = index.submission_by_run.get(output.get("run_id"))
            if "run_id" not in output or (submission and submission.problem[1] is None):
                names.add("next-hosts.csv")
        missing_names = names - set(output["files"])
        findings.check_rule("A result has all its files", not missing_names, event, missing_names)


def check_announced_rounds(event: Event, findings: Findings) -> None:
    announced = event.get("announced", [])
    is_in_order = all(second[0] == first[0] + 1 for first, second in zip(announced, announced[1:]))
    findings.check_rule("Rounds are announced in order", is_in_order, event)
    stored = [[row["round"], row["hosts"], row["lower_bound"]] for row in event["outputs"][0].get("rounds", [])]
    findings.check_rule("An announced round is in rounds.jsonl", all(row in stored for row in announced), event)
