"""The rules for the rounds and results in all output directories together."""

import collections
import math
from typing import Any

from .check_plans import find_output_defect
from .findings import Findings, HistoryIndex, Output, Problem, avoids_temporary_host, list_new_results
from .history import Event

Round = dict[str, Any]


def is_interim_plan(event: Event, output: Output) -> bool:
    """fetch of a running run may write the executable plan of an earlier round, if a later one has a new placement."""
    result, rounds = output["result"], output["rounds"]
    return (
        (event["operation"], result["stop_reason"], result["outcome"]) == ("fetch", "detached", "executable")
        and result["rounds"] < len(rounds)
        and rounds[result["rounds"]]["hosts"] > rounds[-1]["hosts"]
    )


class OutputChecker:
    def __init__(self, index: HistoryIndex, findings: Findings) -> None:
        self._index, self._check_rule = index, findings.check_rule
        self.rounds_by_run: dict[str, dict[int, Round]] = collections.defaultdict(dict)
        self._digest_by_round: dict[tuple[Problem, int], str] = {}
        self._reference_rounds: set[tuple[Problem, int]] = set()
        self.reference_count_by_input: collections.Counter[str] = collections.Counter()
        self._results_by_problem: dict[Problem, list[tuple[Event, dict[str, Any]]]] = collections.defaultdict(list)

    def check_outputs(self) -> None:
        submission_by_run = self._index.submission_by_run
        for event in sorted(self._index.requests, key=lambda event: not event.get("is_reference")):
            if not event.get("outputs") or not event["run_ids"] or event["run_ids"][0] not in submission_by_run:
                continue
            for output in event["outputs"]:
                submission = submission_by_run[output.get("run_id", event["run_ids"][0])]
                problem = submission.problem if "run_id" in output else (submission.problem[0], None)
                self._check_rounds(event, output, problem, submission.event.get("max_rounds", math.inf))
                if "result" in output:
                    self._check_result(event, output, problem)
        for results in self._results_by_problem.values():
            self._check_bounds(results)

    def _check_rounds(self, event: Event, output: Output, problem: Problem, max_round: float) -> None:
        rounds, is_deterministic = output.get("rounds", []), True
        for number, row in enumerate(rounds):
            known_rounds = self.rounds_by_run[output["run_id"]]
            is_new = number not in known_rounds
            is_unchanged = row["round"] == number and known_rounds.setdefault(number, row) == row
            self._check_rule("A reported round never changes", is_unchanged, event, (row, known_rounds.get(number)))
            is_deterministic &= not row["cut_short"] and not row["shortened_for_deadline"] and number <= max_round
            if not is_new:
                continue
            if number > 0:
                previous = rounds[number - 1]
                grows = all(row[name] >= previous[name] for name in ("lower_bound", "nodes"))
                is_monotonic = grows and row["hosts"] <= previous["hosts"]
                self._check_rule("Hosts, bound and nodes are monotonic", is_monotonic, event, row)
            if is_deterministic:
                digest = self._digest_by_round.setdefault((problem, number), row["state_digest"])
                is_equal = digest == row["state_digest"]
                self._check_rule("Runs of one input have equal digests", is_equal, event, (problem, number))
                if event.get("is_reference"):
                    self._reference_rounds.add((problem, number))
                elif number > 0 and (problem, number) in self._reference_rounds:
                    self.reference_count_by_input[problem[0]] += 1
            if row["hosts"] == row["lower_bound"]:
                self._check_rule("An optimal round has no open subtree", row["open_subtrees"] == 0, event, row)

    def _check_result(self, event: Event, output: Output, problem: Problem) -> None:
        result, files = output["result"], output["files"]
        self._results_by_problem[problem].append((event, result))
        defect = find_output_defect(self._index.directory, problem, output)
        self._check_rule("The placement and its moves are feasible", defect is None, event, defect)
        gap = result["hosts"] - result["lower_bound"]
        is_optimal = gap == 0 and result["proof_check"] == "passed"
        is_consistent = result["gap"] == gap >= 0 and (result["status"] == "optimal") == is_optimal
        self._check_rule("Hosts and bound give the gap and the status", is_consistent, event)
        if output in list_new_results(event):
            last_round = output["rounds"][result["rounds"] if is_interim_plan(event, output) else -1]
            is_of_last_round = (
                result["rounds"] == last_round["round"]
                and all(result[name] == last_round[name] for name in ("state_digest", "lower_bound"))
                and result["placement_sha256"] == files["placement.csv"]
            )
            self._check_rule("The result is that of the last round", is_of_last_round, event)
            detail = (problem, result["hosts"], last_round["hosts"])
            has_best_hosts = result["hosts"] <= last_round["hosts"] or avoids_temporary_host(result)
            self._check_rule("A result has no more hosts than its round", has_best_hosts, event, detail)
            verdicts = (result["proof_check"], result.get("migrations_proof_check"))
            self._check_rule("No proof check fails", "failed" not in verdicts, event)
            if result["outcome"] == "executable" and gap > 0:
                requests = self._index.list_requests(output["run_id"], "solve", "detach")
                is_searched = result["complete_tasks"] > 0 or requests[0].get("max_rounds") == 0
                self._check_rule("An executable plan with a gap was searched", is_searched, event)
            has_failed = result["stop_reason"] in ("failed", "tasks_failed")
            deletions = self._index.list_requests(output["run_id"], "delete")
            was_deleted = "deleted" in result["cause"] and any(delete["start"] < event["end"] for delete in deletions)
            self._check_rule("No run fails", was_deleted or not has_failed, event, result["cause"])

    def _check_bounds(self, results: list[tuple[Event, dict[str, Any]]]) -> None:
        plans = {(result["hosts"], result.get("migrations", 0)) for _, result in results}
        for event, result in results:
            self._check_rule("No bound exceeds a known placement", result["lower_bound"] <= min(plans)[0], event)
            min_move_count = min(move_count for host_count, move_count in plans if host_count <= result["hosts"])
            is_bound = result.get("migrations_lower_bound", 0) <= min_move_count
            self._check_rule("No bound on the moves exceeds a known plan", is_bound, event)
