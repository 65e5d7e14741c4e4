"""Applies all checks to a complete history."""

import collections
from pathlib import Path

from .availability import print_availability
from .check_outputs import OutputChecker
from .check_privacy import check_privacy
from .check_reads import check_reads
from .check_requests import check_requests
from .findings import Findings, HistoryIndex, list_new_results

MAX_PRINTED_VIOLATION_COUNT = 8


def print_report(directory: Path) -> bool:
    """Returns whether every rule holds."""
    index, findings = HistoryIndex(directory), Findings()
    check_requests(index, findings)
    check_privacy(index, findings)
    output_checker = OutputChecker(index, findings)
    output_checker.check_outputs()
    check_reads(index, findings, output_checker.rounds_by_run)
    count_by_operation = collections.Counter(event["operation"] for event in index.requests)
    print(len(index.submission_by_run), "runs:", dict(count_by_operation))
    print(len(index.faults), "faults:", dict(collections.Counter(fault["kind"] for fault in index.faults)))
    results = [output["result"] for event in index.requests for output in list_new_results(event)]
    print(len(results), "results:", dict(collections.Counter(result["outcome"] for result in results)))
    print("Rounds compared with a run without faults:", dict(output_checker.reference_count_by_input))
    print_availability(index.events)
    for rule, count in sorted(findings.count_by_rule.items()):
        violations = findings.violations_by_rule[rule]
        print(f"{len(violations):6} of {count:8} violate: {rule}")
        for violation in violations[:MAX_PRINTED_VIOLATION_COUNT]:
            print("          ", violation[:300])
    return not any(findings.violations_by_rule.values())
