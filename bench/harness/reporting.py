"""Formats measurements as table rows and as a closing summary."""

import statistics
import textwrap

from harness.measurement import Measurement
from harness.suites import PEER_COLUMNS, Suite

COLUMN_WIDTH = 9
# (minimum instances proven optimal, maximum gap) for the whole nightly suite on 32 workers, by deadline in seconds.
NIGHTLY_TARGETS = {60: (48, 3), 120: (60, 1)}


def get_headings(suite: Suite) -> list[str]:
    measured = ["hosts", "bound", "gap", "moves", "rounds", "wall_s", "worker_s", "verify_s", "full_s"]
    return ["instance", *measured, *suite.reference_headings.values(), "errors"]


def get_cells(suite: Suite, measurement: Measurement) -> list[str]:
    result, command_seconds = measurement.result, measurement.command_seconds
    counts = [result.get(key, "") for key in ("hosts", "lower_bound", "gap", "migrations", "rounds")]
    durations = [
        command_seconds.get("solve"),
        result.get("worker_seconds"),
        command_seconds.get("verify"),
        command_seconds.get("full"),
    ]
    return [
        measurement.instance.name,
        *map(str, counts),
        *("" if seconds is None else f"{seconds:.1f}" for seconds in durations),
        *(measurement.instance.reference[column] for column in suite.reference_headings),
        "; ".join(measurement.errors),
    ]


def format_row(cells: list[str], name_width: int) -> str:
    name, *values, errors = cells
    return f"{name:<{name_width}}{''.join(value.rjust(COLUMN_WIDTH) for value in values)}  {errors}".rstrip()


def format_summary(suite: Suite, measurements: list[Measurement], deadline_seconds: int) -> str:
    """Returns at most 1,400 characters, however many instances are open or failed."""
    solved = [measurement for measurement in measurements if measurement.result]
    failed = [measurement for measurement in measurements if measurement.errors]
    proven_count = sum(measurement.result["gap"] == 0 and not measurement.errors for measurement in solved)
    lines = [f"{suite.name}: {proven_count} of {len(measurements)} proven optimal, {len(failed)} failed"]
    if solved:
        lines += format_totals(solved)
        unproven = sorted((each for each in solved if each.result["gap"] > 0), key=lambda each: -each.result["gap"])
        open_entries = [
            f"{each.instance.path.stem}={each.result['hosts']}/{each.result['lower_bound']}" for each in unproven
        ]
        lines.append(format_list("open (hosts/bound)", open_entries, 650))
    if suite.name == "nightly" and len(solved) == len(suite.instances):
        lines.append(evaluate_nightly_target(solved, proven_count, deadline_seconds))
    if failed:
        lines.append(format_list("FAILED", [f"{each.instance.path.stem} ({each.errors[0]})" for each in failed], 250))
    return "\n".join(lines)


def compute_relative_gap(result: dict) -> float:
    if "cost" in result:
        return (result["cost"] - result["cost_lower_bound"]) / (result["cost"] or 1)
    return result["gap"] / result["hosts"]


def format_totals(solved: list[Measurement]) -> list[str]:
    results = [measurement.result for measurement in solved]
    mean_gap = statistics.mean(compute_relative_gap(result) for result in results)
    durations = [f"worker {sum(result['worker_seconds'] for result in results):.0f}"]
    for label in ("solve", "verify", "full"):
        if seconds := [each.command_seconds[label] for each in solved if label in each.command_seconds]:
            median_seconds = statistics.median(seconds)
            durations.append(f"{label} {sum(seconds):.1f} (median {median_seconds:.1f}, max {max(seconds):.1f})")
    return [
        f"hosts {sum(result['hosts'] for result in results)}, "
        f"bound {sum(result['lower_bound'] for result in results)}, "
        f"max gap {max(result['gap'] for result in results)}, mean gap {mean_gap:.4%}",
        "total seconds: " + ", ".join(durations),
    ]


def evaluate_nightly_target(solved: list[Measurement], proven_count: int, deadline_seconds: int) -> str:
    target_seconds = min((key for key in NIGHTLY_TARGETS if key >= deadline_seconds), default=max(NIGHTLY_TARGETS))
    min_proven_count, max_gap = NIGHTLY_TARGETS[target_seconds]

    def is_within_reference(key: str, columns: tuple[str, ...]) -> bool:
        return all(
            each.result[key] <= value
            for each in solved
            for value in each.instance.get_reference_values(columns).values()
        )

    criteria = {
        "all verified": all("verify" in each.command_seconds for each in solved),
        f"proven >= {min_proven_count}": proven_count >= min_proven_count,
        f"gap <= {max_gap}": all(each.result["gap"] <= max_gap for each in solved),
        "hosts <= peers": is_within_reference("hosts", PEER_COLUMNS),
        "bound <= probe_hosts": is_within_reference("lower_bound", ("probe_hosts",)),
    }
    verdicts = [f"{criterion} {'met' if is_met else 'MISSED'}" for criterion, is_met in criteria.items()]
    return f"target for 32 workers and {target_seconds} s: " + ", ".join(verdicts)


def format_list(label: str, entries: list[str], max_length: int) -> str:
    return textwrap.shorten(f"{label}: {' '.join(entries) or 'none'}", max_length, break_on_hyphens=False)
