"""Runs `roundpack solve` and `roundpack verify` on one instance."""

from __future__ import annotations

import json
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

from harness.mixed.plans import find_violations
from harness.suites import LOWER_COLUMNS, UPPER_COLUMNS, Instance

# A solve process that outlives its deadline by this much is treated as hung.
SOLVE_GRACE_SECONDS = 60
STANDALONE_CHECKER = Path(__file__).resolve().parents[2] / "solver/verifier/standalone/check_run.py"


@dataclass(frozen=True)
class RunOptions:
    launcher: Path
    output_directory: Path
    deadline_seconds: int
    solve_arguments: list[str]
    verifies_fully: bool
    verify_timeout_seconds: int


@dataclass
class Measurement:
    instance: Instance
    # The content of result.json; empty if the run wrote none.
    result: dict = field(default_factory=dict)
    # The wall time of each successful command, including JVM startup: solve, standalone, verify, full.
    command_seconds: dict[str, float] = field(default_factory=dict)
    # Wrong answers, failed commands and missed deadlines. One of them fails the suite.
    errors: list[str] = field(default_factory=list)


def measure_instance(instance: Instance, options: RunOptions) -> Measurement:
    measurement = Measurement(instance)
    run_directory = options.output_directory / instance.name
    run_directory.parent.mkdir(parents=True, exist_ok=True)

    def run_command(label: str, arguments: list, timeout_seconds: int, program: Path | str = options.launcher) -> bool:
        log_path = run_directory.with_name(f"{run_directory.name}.{label}.log")
        start_time = time.monotonic()
        try:
            with log_path.open("wb") as log:
                subprocess.run([program, *arguments], stdout=log, stderr=log, timeout=timeout_seconds, check=True)
        except subprocess.TimeoutExpired:
            measurement.errors.append(f"{label} timed out after {timeout_seconds} s")
        except subprocess.CalledProcessError as error:
            measurement.errors.append(f"{label} exited with status {error.returncode}")
        else:
            measurement.command_seconds[label] = time.monotonic() - start_time
        return label in measurement.command_seconds

    solve_arguments = ["solve", instance.path, "--output", run_directory, "--deadline", f"{options.deadline_seconds}s"]
    if host := instance.reference.get("host"):
        solve_arguments += ["--host", host]
    if objective := instance.reference.get("minimize"):
        solve_arguments += ["--minimize", objective]
    if time_series := instance.reference.get("time_series"):
        solve_arguments += ["--time-series", time_series]
    if failure_count := instance.reference.get("tolerate_failures"):
        solve_arguments += ["--tolerate-failures", failure_count]
    hosts_path = instance.get_hosts_path()
    if hosts_path:
        solve_arguments += ["--hosts", hosts_path]
    launch_time = time.time()
    run_command("solve", solve_arguments + options.solve_arguments, options.deadline_seconds + SOLVE_GRACE_SECONDS)
    result_path = run_directory / "result.json"
    # A plan that is not executable fails the suite, but its bound and its files must be right all the same.
    if not result_path.exists() or result_path.stat().st_mtime < launch_time:
        return measurement
    measurement.result = json.loads(result_path.read_text(encoding="utf-8"))
    overrun_seconds = result_path.stat().st_mtime - launch_time - options.deadline_seconds
    if overrun_seconds > 0:
        measurement.errors.append(f"deadline missed by {overrun_seconds:.2f} s")
    if "failed" in (measurement.result.get("proof_check"), measurement.result.get("migrations_proof_check")):
        measurement.errors.append("the proof check has refuted a bound")
    measurement.errors += find_contradictions(instance, measurement.result)
    if hosts_path:
        host_count = measurement.result["hosts"]
        measurement.errors += find_violations(instance.path, hosts_path, run_directory, host_count, bool(failure_count))
        run_command("standalone", [STANDALONE_CHECKER, run_directory], options.verify_timeout_seconds, sys.executable)
    if run_command("verify", ["verify", run_directory], options.verify_timeout_seconds) and options.verifies_fully:
        run_command("full", ["verify", run_directory, "--full"], options.verify_timeout_seconds)
    return measurement


def find_contradictions(instance: Instance, result: dict) -> list[str]:
    """Checks lower_bound <= optimum <= hosts against every reference value."""
    return [
        f"lower_bound {result['lower_bound']} > {column} {value}"
        for column, value in instance.get_reference_values(UPPER_COLUMNS).items()
        if result["lower_bound"] > value
    ] + [
        f"hosts {result['hosts']} < {column} {value}"
        for column, value in instance.get_reference_values(LOWER_COLUMNS).items()
        if result["hosts"] < value
    ]
