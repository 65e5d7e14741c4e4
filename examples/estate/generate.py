#!/usr/bin/env python3
"""Writes vms.csv and hosts.csv of the example estate beside this program. All names and figures are synthetic."""
import csv
import random
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterable, NamedTuple

SEED = 1
CPU_OVERCOMMIT = 4
RACK_COUNT = 4
LICENCE = "licence=sql"


class HostModel(NamedTuple):
    core_count: int
    memory_gib: int
    watts: int


class Service(NamedTuple):
    name: str
    vm_count: int
    # The choices for the vCPUs and the GiB of memory of each VM.
    sizes: list[tuple[int, int]]
    # If above 1, this many consecutive VMs form a group.
    replica_count: int = 1
    has_spread_groups: bool = False
    licence: str = ""
    # The stopped VMs are on the cluster's first host, which always stays on.
    stopped_count: int = 0


@dataclass
class Host:
    name: str
    model: HostModel
    rack: str
    licence: str
    vcpu_count: int = 0
    memory_gib: int = 0
    groups: set[str] = field(default_factory=set)

    def has_room(self, vcpu_count: int, memory_gib: int) -> bool:
        return (self.vcpu_count + vcpu_count <= self.model.core_count * CPU_OVERCOMMIT
                and self.memory_gib + memory_gib <= self.model.memory_gib * 0.8)


OLD, CURRENT, LARGE = HostModel(24, 256, 380), HostModel(32, 384, 420), HostModel(48, 512, 510)
SMALL_SIZES, MEDIUM_SIZES, LARGE_SIZES = [(2, 4), (2, 8), (4, 8)], [(4, 16), (8, 24), (8, 32)], [(8, 64), (16, 96)]

# For each cluster: its hosts as (model, count, licence), and its services.
CLUSTERS: dict[str, tuple[list[tuple[HostModel, int, str]], list[Service]]] = {
    "prod": ([(OLD, 8, ""), (CURRENT, 6, ""), (LARGE, 4, "")], [
        Service("search", 9, LARGE_SIZES, replica_count=3, has_spread_groups=True),
        Service("cache", 12, MEDIUM_SIZES, replica_count=2),
        Service("api", 48, MEDIUM_SIZES),
        Service("batch", 31, MEDIUM_SIZES),
        Service("web", 63, SMALL_SIZES)]),
    "data": ([(CURRENT, 4, LICENCE), (LARGE, 1, LICENCE), (CURRENT, 3, ""), (LARGE, 2, "")], [
        Service("sql", 10, LARGE_SIZES, replica_count=2, licence=LICENCE),
        Service("queue", 6, MEDIUM_SIZES, replica_count=3),
        Service("etl", 44, MEDIUM_SIZES)]),
    "test": ([(OLD, 8, "")], [
        Service("build", 24, MEDIUM_SIZES),
        Service("dev", 56, SMALL_SIZES, stopped_count=3)]),
}


def create_hosts(cluster: str, host_types: list[tuple[HostModel, int, str]]) -> list[Host]:
    types = [(model, licence) for model, count, licence in host_types for _ in range(count)]
    return [Host(f"{cluster}-{index + 1:02}", model, f"rack-{index % RACK_COUNT + 1}", licence)
            for index, (model, licence) in enumerate(types)]


def place_service(service: Service, cluster: str, hosts: list[Host], generator: random.Random) -> list[list[object]]:
    """Puts each VM on a random host that its rules allow, and returns the rows of vms.csv."""
    rows: list[list[object]] = []
    for index in range(service.vm_count):
        vcpu_count, memory_gib = generator.choice(service.sizes)
        group = f"{service.name}-set{index // service.replica_count + 1}" if service.replica_count > 1 else ""
        used_racks = {host.rack for host in hosts if service.has_spread_groups and group in host.groups}
        is_stopped = index >= service.vm_count - service.stopped_count
        host = hosts[0] if is_stopped else generator.choice([
            host for host in hosts
            if host.has_room(vcpu_count, memory_gib) and service.licence in ("", host.licence)
            and group not in host.groups and host.rack not in used_racks])
        host.vcpu_count += vcpu_count
        host.memory_gib += memory_gib
        if group:
            host.groups.add(group)
        power_state = "poweredOff" if is_stopped else "poweredOn"
        groups = ["", group] if service.has_spread_groups else [group, ""]
        rows.append([f"{service.name}-{index + 1:02}", cluster, host.name, power_state, vcpu_count, memory_gib,
                     *groups, service.licence, service.name])
    return rows


def write_table(name: str, header: list[str], rows: Iterable[Iterable[object]]) -> None:
    with Path(__file__).with_name(name).open("w", newline="", encoding="utf-8") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])


def main() -> None:
    generator = random.Random(SEED)
    vm_rows: list[list[object]] = []
    host_rows: list[list[object]] = []
    for cluster, (host_types, services) in CLUSTERS.items():
        hosts = create_hosts(cluster, host_types)
        for service in services:
            vm_rows += place_service(service, cluster, hosts, generator)
        kept_host = hosts[0] if any(service.stopped_count for service in services) else None
        host_rows += [[host.name, cluster, "on", host.model.core_count, host.model.memory_gib, host.rack,
                       host.model.watts, host.licence, "yes" if host is kept_host else ""] for host in hosts]
    write_table("vms.csv", ["VM", "Cluster", "Host", "Powerstate", "vCPUs", "Memory (GiB)", "Anti-affinity group",
                            "Spread group", "Required labels", "Service"], vm_rows)
    write_table("hosts.csv", ["Host", "Cluster", "State", "Cores", "Memory (GiB)", "Rack", "Watts", "Labels",
                              "Keep on"], host_rows)


if __name__ == "__main__":
    main()
