"""Clusters of one or two host types whose VMs have a daily profile of CPU demand, for --time-series."""

from __future__ import annotations

import math
import random
from dataclasses import dataclass
from pathlib import Path

from harness.mixed.cluster import write_rows

HOST_CORES = 64
HOST_MEMORY = 768
HOST_OPTION = f"cpu={HOST_CORES},memory={HOST_MEMORY}"
LARGER_HOST_FACTOR = 1.5
LARGER_HOST_OPTION = f"cpu={HOST_CORES * LARGER_HOST_FACTOR:g},memory={HOST_MEMORY * LARGER_HOST_FACTOR:g}"
TIME_SERIES_OPTION = "cpu=cpu_t*"
# The total demand at the busiest time, as a share of the current hosts' capacity.
CURRENT_LOAD = 0.8
# The number of random hosts among which a VM takes the least loaded.
CANDIDATE_COUNT = 6


@dataclass(frozen=True)
class Profile:
    """A kind of VM. Its demand rises from `base` times its peak in a bell curve around `peak_hour`."""

    weight: float
    peak_hour: float
    width_hours: float
    base: float


PROFILES = (
    Profile(weight=0.35, peak_hour=11, width_hours=3.5, base=0.15),
    Profile(weight=0.3, peak_hour=19, width_hours=4, base=0.3),
    Profile(weight=0.2, peak_hour=2, width_hours=2.5, base=0.1),
    Profile(weight=0.15, peak_hour=14, width_hours=6, base=0.7),
)


def generate_demands(sample_count: int, rng: random.Random) -> tuple[list[int], int]:
    """Returns one VM's samples in hundredths of a core, and its memory."""
    profile = rng.choices(PROFILES, [profile.weight for profile in PROFILES])[0]
    vcpu_count = rng.choices((2, 4, 8, 16, 32), (20, 33, 28, 15, 4))[0]
    peak = 100 * vcpu_count * rng.uniform(0.3, 0.88)
    peak_hour = rng.gauss(profile.peak_hour, 1.5)
    samples = []
    for sample in range(sample_count):
        distance = abs((24 * sample / sample_count - peak_hour + 12) % 24 - 12)
        level = profile.base + (1 - profile.base) * math.exp(-0.5 * (distance / profile.width_hours) ** 2)
        samples.append(max(1, round(peak * level * rng.uniform(0.9, 1.1))))
    return samples, vcpu_count * rng.choice((2, 4, 4))


def get_host_factor(host: int, larger_share: float) -> float:
    """Returns the size of `host` relative to the smaller type. The larger hosts are evenly spaced."""
    return LARGER_HOST_FACTOR if int((host + 1) * larger_share) > int(host * larger_share) else 1


def assign_hosts(vectors: list[list[int]], capacities: list[int], larger_share: float, rng: random.Random) -> list[int]:
    """Returns a valid, balanced host for each VM."""
    volume = max(sum(column) / capacity for column, capacity in zip(zip(*vectors), capacities))
    volume /= 1 + larger_share * (LARGER_HOST_FACTOR - 1)
    loads = [[0.0] * len(capacities) for _ in range(math.ceil(volume / CURRENT_LOAD))]
    hosts = [0] * len(vectors)
    for vm in sorted(range(len(vectors)), key=lambda vm: -max(vectors[vm][:-1])):
        shares = [demand / capacity for demand, capacity in zip(vectors[vm], capacities)]
        for candidates in (rng.choices(range(len(loads)), k=CANDIDATE_COUNT), range(len(loads)), [len(loads)]):
            if candidates[0] == len(loads):
                loads.append([0.0] * len(capacities))
            utilization, host = min(
                (max(map(sum, zip(loads[host], shares))) / get_host_factor(host, larger_share), host)
                for host in candidates
            )
            if utilization < 0.999:
                break
        loads[host] = list(map(sum, zip(loads[host], shares)))
        hosts[vm] = host
    return hosts


def write_night(path: Path, hosts_path: Path, vm_count: int, sample_count: int, larger_share: float, seed: int) -> int:
    """Writes the VM table and, with larger hosts, the hosts table. It returns the number of current hosts."""
    rng = random.Random(f"samples-{vm_count}-{sample_count}-{seed}")
    demands = [generate_demands(sample_count, rng) for _ in range(vm_count)]
    capacities = [100 * HOST_CORES] * sample_count + [HOST_MEMORY]
    hosts = assign_hosts([[*samples, memory] for samples, memory in demands], capacities, larger_share, rng)
    rows: list[dict[str, object]] = [
        {
            "name": f"vm-{vm:05}",
            "current_host": f"host-{hosts[vm]:04}",
            "memory": memory,
            **{f"cpu_t{index:02}": f"{sample / 100:.2f}" for index, sample in enumerate(samples)},
        }
        for vm, (samples, memory) in enumerate(demands)
    ]
    write_rows(path, rows)
    if larger_share:
        factors = {f"host-{host:04}": get_host_factor(host, larger_share) for host in range(max(hosts) + 1)}
        write_rows(
            hosts_path,
            [
                {"name": name, "cpu": round(HOST_CORES * factor), "memory": round(HOST_MEMORY * factor)}
                for name, factor in factors.items()
            ],
        )
    return len(set(hosts))
