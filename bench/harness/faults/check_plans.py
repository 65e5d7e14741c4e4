"""Checks a placement and its moves against the input. It shares no code with Roundpack."""

import collections
import csv
import functools
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.mixed.plans import find_violations

from .findings import Output, Problem
from .inputs import CAPACITY, RESOURCES, get_input_fields

Row = dict[str, str]
MAX_MOVES_PER_HOST = 2
CHECK_RUN_PATH = Path(__file__).resolve().parents[3] / "solver/verifier/standalone/check_run.py"
EFFORT_FIELDS = ("run_id", "result_id", "manifest_sha256", "wall_seconds", "worker_seconds", "proof_check_seconds")
"""Those of result.json that differ between the runs of one plan."""


def find_output_defect(directory: Path, problem: Problem, output: Output) -> str | None:
    result, files = output["result"], output["files"]
    if "run_id" in output:
        claims = json.dumps({name: value for name, value in result.items() if name not in EFFORT_FIELDS})
        hashes = tuple(sorted((name, file_hash) for name, file_hash in files.items() if file_hash))
        if defect := replay_run(directory, problem[0], hashes, claims):
            return defect
    if "hosts" in get_input_fields(directory / "inputs", Path(problem[0]).stem):
        return None
    hashes = (files["placement.csv"], files.get("migrations.csv"))
    return find_plan_defect(directory, problem, *hashes, result["hosts"], result.get("migrations"))


@functools.cache
def replay_run(directory: Path, input_name: str, hashes: tuple[tuple[str, str], ...], claims: str) -> str | None:
    """Runs check_run.py, which trusts instance.json, and checks a plan on mixed hosts against the input's tables."""
    fields, result = get_input_fields(directory / "inputs", Path(input_name).stem), json.loads(claims)
    with tempfile.TemporaryDirectory() as name:
        run_directory = Path(name)
        for file_name, file_hash in hashes:
            (run_directory / file_name).symlink_to(directory / "files" / file_hash)
        (run_directory / "result.json").write_text(claims)
        reply = subprocess.run([sys.executable, CHECK_RUN_PATH, run_directory], capture_output=True, text=True)
        if reply.returncode != 0:
            return f"check_run.py: {reply.stderr.strip()}"
        if "hosts" not in fields:
            return None
        # The tables lack an added host, and the outcome must then forbid the plan.
        if result["outcome"] != "executable" and result["hosts_to_add"] + result["temporary_hosts"] > 0:
            return None
        tables = (Path(fields["input"]), Path(fields["hosts"]))
        violations = find_violations(*tables, run_directory, result["hosts"], "tolerate_failures" in fields)
        return "; ".join(violations) or None


@functools.lru_cache(maxsize=256)
def read_rows(path: Path) -> list[Row]:
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


@functools.cache
def find_plan_defect(
    directory: Path, problem: Problem, placement_hash: str, moves_hash: str | None, host_count: int, move_count: int
) -> str | None:
    input_name, cluster = problem
    input_rows = read_rows(directory / "inputs" / input_name)
    vm_by_name = {row["name"]: row for row in input_rows if cluster in (None, row.get("cluster"))}
    placement = read_rows(directory / "files" / placement_hash)
    if sorted(row["name"] for row in placement) != sorted(vm_by_name):
        return "the placement does not have each VM once"
    vms_by_host = collections.defaultdict(list)
    for row in placement:
        vms_by_host[row["host"]].append(vm_by_name[row["name"]])
    if len(vms_by_host) != host_count:
        return f"{len(vms_by_host)} hosts, expected {host_count}"
    for host, vms in vms_by_host.items():
        if defect := find_host_defect(vms):
            return f"{host}: {defect}"
    if "current_host" not in input_rows[0]:
        return None
    moves = read_rows(directory / "files" / moves_hash)
    if len(moves) != move_count:
        return f"{len(moves)} moves, expected {move_count}"
    return find_move_defect(vm_by_name, moves, {row["name"]: row["host"] for row in placement})


def find_host_defect(vms: list[Row]) -> str | None:
    groups = [vm["anti_affinity_group"] for vm in vms if vm["anti_affinity_group"]]
    if len(groups) != len(set(groups)):
        return "two VMs of one anti-affinity group"
    if len({vm.get("cluster") for vm in vms}) > 1:
        return "VMs of two clusters"
    return next((f"{name} exceeded" for name in RESOURCES if sum(int(vm[name]) for vm in vms) > CAPACITY), None)


def find_move_defect(vm_by_name: dict[str, Row], moves: list[Row], final_host_by_vm: dict[str, str]) -> str | None:
    """A VM takes space on both of its hosts during its step."""
    host_by_vm = {name: vm["current_host"] for name, vm in vm_by_name.items()}
    names_by_host, moves_by_step = collections.defaultdict(set), collections.defaultdict(list)
    for name, host in host_by_vm.items():
        names_by_host[host].add(name)
    for move in moves:
        moves_by_step[int(move["step"])].append(move)
    if sorted(moves_by_step) != list(range(1, len(moves_by_step) + 1)):
        return "the steps have a gap"
    for step, step_moves in sorted(moves_by_step.items()):
        count_by_host = collections.Counter(move[end] for move in step_moves for end in ("from_host", "to_host"))
        if max(count_by_host.values()) > MAX_MOVES_PER_HOST:
            return f"step {step}: more than {MAX_MOVES_PER_HOST} moves of one host"
        for move in step_moves:
            if host_by_vm[move["name"]] != move["from_host"]:
                return f"step {step}: {move['name']} is not on {move['from_host']}"
            names_by_host[move["to_host"]].add(move["name"])
            if defect := find_host_defect([vm_by_name[name] for name in names_by_host[move["to_host"]]]):
                return f"step {step}: {move['to_host']}: {defect}"
        for move in step_moves:
            names_by_host[move["from_host"]].remove(move["name"])
            host_by_vm[move["name"]] = move["to_host"]
    return None if host_by_vm == final_host_by_vm else "the moves do not end in the placement"
