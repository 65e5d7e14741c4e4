"""Changes a fleet from night to night, and gives it its first current hosts."""

import csv
import random
import re
from pathlib import Path

DRIFT_DEVIATION = 0.02
CHURN_SHARE = 0.015
INITIAL_LOAD = 0.6
# A resource with more distinct demands than this share of the VMs is measured, and drifts. Others are catalog sizes.
MEASURED_DISTINCT_SHARE = 0.1


def read_rows(path: Path) -> list[dict]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def spread_vms(vms: list[dict], capacities: dict[str, int], rng: random.Random) -> dict[str, str]:
    """Returns the host of each VM in a random feasible placement whose fullest resource is at about INITIAL_LOAD."""
    items = {}
    for vm in vms:
        items.setdefault(vm.get("affinity_group") or vm["name"], []).append(vm)

    def compute_shares(members: list[dict]) -> list[float]:
        return [sum(int(vm[resource]) for vm in members) / capacity for resource, capacity in capacities.items()]

    def can_receive(host: list[dict], members: list[dict]) -> bool:
        groups = [group for vm in host + members for group in re.findall(r"[^;,|]+", vm.get("anti_affinity_group", ""))]
        return len(groups) == len(set(groups)) and max(compute_shares(host + members)) <= 1

    hosts = [[] for _ in range(int(max(compute_shares(vms)) / INITIAL_LOAD) + 1)]
    for members in sorted(items.values(), key=lambda members: -max(compute_shares(members))):
        host = next((host for host in rng.sample(hosts, len(hosts)) if can_receive(host, members)), None)
        if host is None:
            hosts.append(host := [])
        host += members
    return {vm["name"]: f"host-{index}" for index, host in enumerate(hosts) for vm in host}


def advance_fleet(vms: list[dict], capacities: dict[str, int], night: int, rng: random.Random) -> list[dict]:
    """Replaces CHURN_SHARE of the VMs by ungrouped copies of others, and changes each measured demand independently."""
    replaced = set(rng.sample(range(len(vms)), round(CHURN_SHARE * len(vms))))
    arrivals = [
        {"name": f"night{night}-{index}"} | {name: vm[name] for name in capacities}
        for index, vm in enumerate(rng.sample(vms, len(replaced)))
    ]
    next_vms = [dict(vm) for index, vm in enumerate(vms) if index not in replaced] + arrivals
    for resource, capacity in capacities.items():
        if len({vm[resource] for vm in vms}) <= MEASURED_DISTINCT_SHARE * len(vms):
            continue
        free_by_item = {}
        for vm in next_vms:
            item = vm.get("affinity_group") or vm["name"]
            free = free_by_item.get(item, capacity)
            vm[resource] = min(free, round(int(vm[resource]) * rng.gauss(1, DRIFT_DEVIATION)))
            free_by_item[item] = free - vm[resource]
    return next_vms


def write_night(path: Path, columns: list[str], vms: list[dict], hosts: dict[str, str]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, [*columns, "current_host"])
        writer.writeheader()
        writer.writerows(vm | {"current_host": hosts.get(vm["name"], "")} for vm in vms)


def parse_capacities(host: str) -> dict[str, int]:
    return {name: int(value) for name, value in (entry.split("=") for entry in host.split(","))}


def read_hosts(run_directory: Path) -> dict[str, str]:
    return {row["name"]: row["host"] for row in read_rows(run_directory / "placement.csv")}
