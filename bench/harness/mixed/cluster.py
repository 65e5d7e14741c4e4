"""The VMs and hosts of a generated cluster, its current placement and its two tables."""

from __future__ import annotations

import csv
import random
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

# The number of random hosts among which a VM takes the least loaded.
CANDIDATE_COUNT = 24
BASE_WATTS = 100
# For the smallest capacity of the first and of the second resource.
SIZE_WATTS = (170, 80)
EFFICIENCY_RANGE = (0.85, 1.15)


@dataclass(eq=False)
class Host:
    capacities: list[int]
    name: str = ""
    labels: set[str] = field(default_factory=set)
    keep_on: bool = False
    cost: int | None = None
    failure_domain: str = ""

    def __post_init__(self) -> None:
        self.loads = [0] * len(self.capacities)
        self.anti_affinity_groups: set[str] = set()

    def compute_utilization(self, demands: list[int]) -> float:
        """Returns the greatest share of a capacity that is used once `demands` are added."""
        return max((load + demand) / limit for load, demand, limit in zip(self.loads, demands, self.capacities))

    def can_receive(self, vm: Vm) -> bool:
        return self.anti_affinity_groups.isdisjoint(vm.anti_affinity_groups) and all(
            load + demand <= limit for load, demand, limit in zip(self.loads, vm.demands, self.capacities)
        )

    def add_vm(self, vm: Vm) -> None:
        self.loads = [load + demand for load, demand in zip(self.loads, vm.demands)]
        self.anti_affinity_groups.update(vm.anti_affinity_groups)
        vm.current_host = self


@dataclass(eq=False)
class Vm:
    demands: list[int]
    anti_affinity_groups: list[str] = field(default_factory=list)
    current_host: Host | None = None
    # Its host in a planted optimum.
    planted_host: Host | None = None
    required_labels: set[str] = field(default_factory=set)
    allowed_hosts: list[Host] = field(default_factory=list)
    is_pinned: bool = False
    spread_group: str = ""

    def list_known_hosts(self) -> list[Host]:
        """Returns the hosts that its rules must allow, so that the current and the planted placement stay valid."""
        return [host for host in (self.current_host, self.planted_host) if host]


@dataclass
class Cluster:
    resources: list[str]
    vms: list[Vm]
    hosts: list[Host] = field(default_factory=list)
    optimum: int | None = None
    tolerates_failure: bool = False

    def compute_load(self) -> float:
        """Returns the greatest ratio of a resource's total demand to its total capacity."""
        return compute_max_ratio(self.sum_demands(), sum_vectors(host.capacities for host in self.hosts))

    def sum_demands(self) -> list[int]:
        return sum_vectors(vm.demands for vm in self.vms)

    def find_max_capacities(self) -> dict[str, int]:
        return dict(zip(self.resources, map(max, zip(*(host.capacities for host in self.hosts)))))

    def add_hosts(self, load: float, draw_host: Callable[[], Host]) -> None:
        """Adds hosts until `compute_load` is at most `load`."""
        demands = self.sum_demands()
        capacities = sum_vectors([[0] * len(demands), *(host.capacities for host in self.hosts)])
        while not self.hosts or compute_max_ratio(demands, capacities) > load:
            self.hosts.append(draw_host())
            capacities = sum_vectors([capacities, self.hosts[-1].capacities])

    def assign_costs(self, rng: random.Random) -> None:
        """Gives the hosts of each size their watts: a base, and a part in proportion to the first two resources."""
        sizes = sorted({tuple(host.capacities) for host in self.hosts})
        min_capacities = [min(column) for column in zip(*sizes)]
        costs = {
            size: round(
                (BASE_WATTS + sum(watts * have / least for watts, have, least in zip(SIZE_WATTS, size, min_capacities)))
                * rng.uniform(*EFFICIENCY_RANGE)
            )
            for size in sizes
        }
        for host in self.hosts:
            host.cost = costs[tuple(host.capacities)]

    def spread_vms(self, draw_host: Callable[[], Host], rng: random.Random) -> None:
        """Gives each VM without one a current host, as a load balancer would. Adds a host if a VM fits on none."""
        max_capacities = list(self.find_max_capacities().values())
        for vm in sorted(self.vms, key=lambda vm: -compute_max_ratio(vm.demands, max_capacities)):
            if vm.current_host:
                continue
            sample = rng.sample(self.hosts, min(CANDIDATE_COUNT, len(self.hosts)))
            candidates = [host for host in sample if host.can_receive(vm)]
            candidates = candidates or [host for host in self.hosts if host.can_receive(vm)]
            while not candidates:
                if (host := draw_host()).can_receive(vm):
                    self.hosts.append(host)
                    candidates = [host]
            min(candidates, key=lambda host: host.compute_utilization(vm.demands)).add_vm(vm)

    def write_tables(self, vms_path: Path, hosts_path: Path, rng: random.Random) -> None:
        hosts, vms = rng.sample(self.hosts, len(self.hosts)), rng.sample(self.vms, len(self.vms))
        for index, host in enumerate(hosts):
            host.name = f"host-{index:04}"
        write_rows(hosts_path, [self.format_host(host) for host in hosts])
        write_rows(vms_path, [{"name": f"vm-{index:05}"} | self.format_vm(vm) for index, vm in enumerate(vms)])

    def format_host(self, host: Host) -> dict[str, object]:
        return {
            "name": host.name,
            **dict(zip(self.resources, host.capacities)),
            "labels": ";".join(sorted(host.labels)),
            "keep_on": "true" if host.keep_on else "",
            "cost": host.cost or "",
            "failure_domain": host.failure_domain,
        }

    def format_vm(self, vm: Vm) -> dict[str, object]:
        return {
            **dict(zip(self.resources, vm.demands)),
            "current_host": vm.current_host.name if vm.current_host else "",
            "anti_affinity_group": ";".join(vm.anti_affinity_groups),
            "spread_group": vm.spread_group,
            "required_labels": ";".join(sorted(vm.required_labels)),
            "allowed_hosts": ";".join(sorted({host.name for host in vm.allowed_hosts})),
            "pinned": "true" if vm.is_pinned else "",
        }


def sum_vectors(vectors: Iterable[list[int]]) -> list[int]:
    return [sum(column) for column in zip(*vectors)]


def compute_max_ratio(demands: list[int], capacities: list[int]) -> float:
    return max(demand / capacity for demand, capacity in zip(demands, capacities))


def write_rows(path: Path, rows: list[dict[str, object]]) -> None:
    """Writes a CSV table without the columns that are empty in every row."""
    columns = [column for column in rows[0] if any(row[column] != "" for row in rows)]
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, columns, extrasaction="ignore", lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
