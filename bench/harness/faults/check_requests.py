"""The rules that one event decides: exit statuses, causes, deadlines and files."""

import math

from .findings import Findings, HistoryIndex, has_new_result, list_new_results
from .history import Event, select_events

EXIT_STATUS_BY_OUTCOME = {"executable": 0, "failed": 1, "not_searched": 5, "moves_not_searched": 5, "cancelled": 6}
DOCUMENTED_CAUSES = ("unreachable", "has no run", "still running", "deleted")


def check_requests(index: HistoryIndex, findings: Findings) -> None:
    for event in select_events(index.events, "crash", "recovery", "no_recovery"):
        findings.check_rule("No node exits, and the cluster recovers", event["operation"] == "recovery", event, event)
    for event in index.requests:
        check_exit(event, findings)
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


def check_exit(event: Event, findings: Findings) -> None:
    stderr = event.get("stderr", "")
    findings.check_rule("No request hangs", event["exit"] is not None, event)
    findings.check_rule("No internal error", "internal error" not in stderr and "\tat " not in stderr, event, stderr)
    if event["operation"] == "verify":
        findings.check_rule("verify passes", event["exit"] == 0, event, stderr)
    elif event["exit"] in (1, 2):
        cause = stderr + str([output["result"]["cause"] for output in list_new_results(event)])
        is_documented = any(text in cause for text in DOCUMENTED_CAUSES)
        findings.check_rule("Each failure has a documented cause", is_documented, event, cause)
    if event["exit"] == 1 and "unreachable" in stderr:
        findings.check_rule("No call gives up before its timeout", event["end"] - event["start"] > 1, event, stderr)
    if event["operation"] == "detach" and event["exit"] == 0:
        is_submitted = all(output.get("submitted", True) for output in event["outputs"])
        findings.check_rule("A detached run has the file submitted", is_submitted, event)


def check_result(event: Event, index: HistoryIndex, findings: Findings) -> None:
    output = event["outputs"][0]
    # Without totals, as after the run of one cluster was deleted, the first output is that of one cluster.
    is_new = has_new_result(event, output) and output.get("cluster") is None
    was_killed = event["exit"] is None or not 0 <= event["exit"] < 128
    if is_new and not was_killed:
        outcome = output["result"]["outcome"]
        detail = (outcome, event["exit"], event.get("stderr"))
        matches = EXIT_STATUS_BY_OUTCOME[outcome] == event["exit"]
        findings.check_rule("The outcome gives the exit status", matches, event, detail)
    must_write = is_new or event["operation"] == "solve"
    if "deadline" in event and must_write and not was_killed and not was_paused(event, index):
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


def was_paused(event: Event, index: HistoryIndex) -> bool:
    if event["interface"] == "cli":
        return event.get("signal") == "SIGSTOP"
    return any(
        (fault["kind"], fault["node"]) == ("kill_client", event["node"])
        and fault["start"] < event["end"]
        and fault["end"] + 5 > event["start"]
        for fault in index.faults
    )


def check_announced_rounds(event: Event, findings: Findings) -> None:
    announced = event.get("announced", [])
    is_in_order = all(second[0] == first[0] + 1 for first, second in zip(announced, announced[1:]))
    findings.check_rule("Rounds are announced in order", is_in_order, event)
    stored = [[row["round"], row["hosts"], row["lower_bound"]] for row in event["outputs"][0].get("rounds", [])]
    findings.check_rule("An announced round is in rounds.jsonl", all(row in stored for row in announced), event)
