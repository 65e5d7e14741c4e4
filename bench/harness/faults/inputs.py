"""The inputs that the clients submit."""

import csv
import random
from dataclasses import dataclass
from pathlib import Path

from harness.drift import read_rows
from harness.mixed.cluster import Host, write_rows
from harness.mixed.nights import list_nights

RESOURCES = ("cpu", "memory", "iops", "disk", "network")
CAPACITY = 1000
HOST_OPTION = ",".join(f"{resource}={CAPACITY}" for resource in RESOURCES)
CURRENT_HOST_LOAD = 650
SAMPLE_COUNT = 8


@dataclass(frozen=True)
class InputShape:
    vm_counts: tuple[int, ...]
    """One for each cluster of the input."""
    demand_range: tuple[int, int]
    has_current_hosts: bool
    weight: float
    """The relative frequency of its submissions."""


SHAPE_BY_NAME = {
    "tiny": InputShape((8,), (50, 400), False, 3),
    "tiny-moves": InputShape((14,), (50, 300), True, 4),
    "easy": InputShape((300,), (5, 60), False, 4),
    "easy-moves": InputShape((120,), (10, 120), True, 4),
    "tree": InputShape((45,), (100, 450), False, 3),
    "tree-moves": InputShape((50,), (100, 400), True, 3),
    "open": InputShape((150,), (60, 400), False, 2),
    "open-moves": InputShape((600,), (100, 400), True, 2),
    "large": InputShape((4000,), (5, 80), True, 0.15),
    "fleet": InputShape((10, 60, 25), (20, 200), True, 2),
    "fleet-open": InputShape((300, 12), (100, 300), True, 2),
    "night-moves": InputShape((1000,), (10, 110), True, 0.7),
}


@dataclass(frozen=True)
class MixedShape:
    """A night of `bench/generate`, which has a hosts table."""

    suite: str
    night: str
    vm_count: int
    weight: float
    has_samples: bool = False


POOL_NAME = "pool"
MIXED_SHAPE_BY_NAME = {
    "labels": MixedShape("mixed", "cloud-noise-t5-rules", 150, 2),
    "restarts": MixedShape("failures", "cloud-noise-t3-rules-spread-restart", 120, 2),
    "samples": MixedShape("mixed", "in-memory-t4-rules", 200, 2, has_samples=True),
    "all-rules": MixedShape("failures", "analytics-t3-rules-spread-restart", 300, 1, has_samples=True),
    POOL_NAME: MixedShape("region", "cloud-noise-t4", 24_000, 0),
}


def get_input_fields(directory: Path, name: str) -> dict[str, object]:
    """Returns the fields of a request that name the input and its options."""
    fields: dict[str, object] = {"input": str(directory / f"{name}.csv")}
    if name == "open":
        # Keeps a frontier of subtrees open for many rounds.
        fields["no_heuristics"] = True
    if name == POOL_NAME:
        # A round of the default length would rarely fit between two changes of the leader.
        fields["max_budget"] = "1s"
    if shape := MIXED_SHAPE_BY_NAME.get(name):
        fields["hosts"] = str(directory / f"{name}.hosts.csv")
        fields |= {"tolerate_failures": 1} if shape.night.endswith("restart") else {}
        fields |= {"time_series": "cpu=cpu_t*"} if shape.has_samples else {}
    return fields


def write_inputs(directory: Path, seed: int) -> None:
    for name, mixed_shape in MIXED_SHAPE_BY_NAME.items():
        write_mixed_input(directory, name, mixed_shape, random.Random(f"{seed}-{name}"))
    for name, shape in SHAPE_BY_NAME.items():
        generator = random.Random(f"{seed}-{name}")
        rows = [row for index in range(len(shape.vm_counts)) for row in create_rows(shape, index, generator)]
        with open(directory / f"{name}.csv", "w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)


def write_mixed_input(directory: Path, name: str, shape: MixedShape, generator: random.Random) -> None:
    path = directory / f"{name}.csv"
    cluster = dict(list_nights(shape.suite))[shape.night](shape.vm_count, generator)
    for vm in cluster.vms if cluster.tolerates_failure else []:
        # The input contract refuses a VM that cannot restart, unless it is pinned.
        hosts = [host for host in vm.allowed_hosts or cluster.hosts if vm.required_labels <= host.labels]
        vm.is_pinned |= sum(Host(host.capacities).can_receive(vm) for host in hosts) < 2
    cluster.write_tables(path, directory / f"{name}.hosts.csv", generator)
    if shape.has_samples:
        rows = read_rows(path)
        for row in rows:
            # No sample exceeds the former demand, so the current placement stays valid.
            peak = int(row.pop("cpu"))
            row |= {f"cpu_t{index}": generator.randint(peak // 3, peak) for index in range(SAMPLE_COUNT)}
        write_rows(path, rows)


def create_rows(shape: InputShape, cluster_index: int, generator: random.Random) -> list[dict[str, object]]:
    """Returns the VMs of one cluster. Next fit gives their current hosts."""
    vm_count = shape.vm_counts[cluster_index]
    rows, host_index, loads, groups = [], 0, [0] * len(RESOURCES), set()
    for vm_index in range(vm_count):
        demands = [generator.randint(*shape.demand_range) for _ in RESOURCES]
        group = f"g{generator.randrange(max(2, vm_count // 15))}" if generator.random() < 0.15 else ""
        loads = [load + demand for load, demand in zip(loads, demands)]
        if vm_index > 0 and (group in groups or max(loads) > CURRENT_HOST_LOAD):
            host_index, loads, groups = host_index + 1, demands, set()
        groups |= {group} - {""}
        row = {"name": f"vm-{cluster_index}-{vm_index}", **dict(zip(RESOURCES, demands)), "anti_affinity_group": group}
        if shape.has_current_hosts:
            row["current_host"] = f"esx{cluster_index}x{host_index}"
        if len(shape.vm_counts) > 1:
            row["cluster"] = f"c{cluster_index}"
        rows.append(row)
    return rows
