"""Checks a delivered plan against the generated tables themselves, so that a fault of the reader is found too."""

import re
from collections import Counter, defaultdict
from decimal import Decimal
from functools import cache
from itertools import groupby
from pathlib import Path

from harness.drift import read_rows

HOST_RULE_COLUMNS = ("name", "labels", "keep_on", "failure_domain")
MAX_REPORTED_VIOLATION_COUNT = 3

parse_number = cache(Decimal)


def split_entries(row: dict[str, str], column: str) -> set[str]:
    return set(filter(None, row.get(column, "").split(";")))


class Placement:
    """The VMs of each host. A moving VM is on both of its hosts."""

    def __init__(self, vms: list[dict[str, str]], hosts: list[dict[str, str]]):
        self.vms = {vm["name"]: vm for vm in vms}
        self.hosts = {host["name"]: host for host in hosts}
        # The column of the hosts for each demand of the VMs. A sample's column is RESOURCE_tINDEX.
        self.resource_by_column = {
            column: resource
            for column in vms[0]
            if (resource := re.sub(r"_t\d+$", "", column)) in hosts[0] and resource not in HOST_RULE_COLUMNS
        }
        self.names_by_host: dict[str, set[str]] = defaultdict(set)
        self.violations: list[str] = []
        for vm in vms:
            self.add_vm(vm["name"], vm["current_host"])

    def add_vm(self, name: str, host_name: str) -> None:
        vm, host = self.vms[name], self.hosts.get(host_name)
        self.names_by_host[host_name].add(name)
        if host is None:
            self.violations.append(f"host {host_name} does not exist")
            return
        residents = [self.vms[resident] for resident in self.names_by_host[host_name]]
        group_sizes = Counter(group for each in residents for group in split_entries(each, "anti_affinity_group"))
        rules = {
            "capacity": all(
                sum(parse_number(each[column]) for each in residents) <= parse_number(host[resource])
                for column, resource in self.resource_by_column.items()
            ),
            "anti_affinity_group": max(group_sizes.values(), default=0) <= 1,
            "required_labels": split_entries(vm, "required_labels") <= split_entries(host, "labels"),
            "allowed_hosts": host_name in (split_entries(vm, "allowed_hosts") or {host_name}),
            "pinned": not vm.get("pinned") or host_name == vm["current_host"],
        }
        self.violations += [f"{name} on {host_name} violates {rule}" for rule, is_met in rules.items() if not is_met]

    def run_step(self, moves: list[dict[str, str]]) -> None:
        for move in moves:
            if move["name"] not in self.names_by_host[move["from_host"]]:
                self.violations.append(f"{move['name']} is not on {move['from_host']}")
            self.add_vm(move["name"], move["to_host"])
        for move in moves:
            self.names_by_host[move["from_host"]].discard(move["name"])

    def check_spread_groups(self) -> None:
        sizes = Counter(
            (group, self.hosts.get(host, {}).get("failure_domain", host))
            for host, names in self.names_by_host.items()
            for name in names
            for group in split_entries(self.vms[name], "spread_group")
        )
        self.violations += [f"{domain} repeats {group}" for (group, domain), size in sizes.items() if size > 1]

    def run_restarts(self, target_by_name: dict[str, str]) -> None:
        """Fails each host in turn."""
        for host, names in list(self.names_by_host.items()):
            restarts = [(name, target_by_name[name]) for name in names if not self.vms[name].get("pinned")]
            self.violations += [f"{name} restarts on {host}" for name, target in restarts if target == host]
            restarts = [(name, target) for name, target in restarts if target != host]
            for name, target in restarts:
                self.add_vm(name, target)
            for name, target in restarts:
                self.names_by_host[target].discard(name)


def find_violations(
    vms_path: Path, hosts_path: Path, run_directory: Path, host_count: int, tolerates_failure: bool
) -> list[str]:
    """Replays the moves of a run without overcommit, headroom or --min-hosts, and returns its first violations."""
    hosts = read_rows(hosts_path)
    placement = Placement(read_rows(vms_path), hosts)
    for _, moves in groupby(read_rows(run_directory / "migrations.csv"), key=lambda move: move["step"]):
        placement.run_step(list(moves))
    placement.check_spread_groups()
    restart_rows = read_rows(run_directory / "restarts.csv") if tolerates_failure else []
    if tolerates_failure:
        placement.run_restarts({row["name"]: row["restart_host"] for row in restart_rows})
    violations = placement.violations
    pairs = [(name, host) for host, names in placement.names_by_host.items() for name in names]
    if sorted(pairs) != sorted((row["name"], row["host"]) for row in read_rows(run_directory / "placement.csv")):
        violations.append("the moves do not lead to placement.csv")
    needed_hosts = {host for _, host in pairs} | {host["name"] for host in hosts if host.get("keep_on")}
    needed_hosts |= {row["restart_host"] for row in restart_rows} - {""}
    if needed_hosts != {row["host"] for row in read_rows(run_directory / "hosts.csv") if row["action"] == "keep"}:
        violations.append("hosts.csv does not keep exactly the hosts that run or restart a VM or are keep_on")
    if len(needed_hosts) != host_count:
        violations.append(f"hosts is {host_count}, expected {len(needed_hosts)}")
    return violations[:MAX_REPORTED_VIOLATION_COUNT]
