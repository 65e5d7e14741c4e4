"""The inputs that the clients submit."""

import csv
import random
from dataclasses import dataclass
from pathlib import Path

RESOURCES = ("cpu", "memory", "iops", "disk", "network")
CAPACITY = 1000
HOST_OPTION = ",".join(f"{resource}={CAPACITY}" for resource in RESOURCES)
CURRENT_HOST_LOAD = 650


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


def write_inputs(directory: Path, seed: int) -> None:
    for name, shape in SHAPE_BY_NAME.items():
        generator = random.Random(f"{seed}-{name}")
        rows = [row for index in range(len(shape.vm_counts)) for row in create_rows(shape, index, generator)]
        with open(directory / f"{name}.csv", "w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)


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
