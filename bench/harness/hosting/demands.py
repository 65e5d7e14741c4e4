"""Draws the demands that the VMs of one deployment share, in millicores, MiB, IOPS, GiB and Mbit/s."""

import random
from typing import NamedTuple

PROVISIONED_IOPS = {4000: 2, 5000: 3, 6000: 3, 8000: 2, 10_000: 3, 12_000: 2, 16_000: 3}
VOLUME_GIB = {0: 55, 50: 10, 100: 13, 250: 10, 500: 7, 1000: 4, 2000: 1}


class Flavor(NamedTuple):
    vcpu_count: float
    memory_gib: float
    disk_gib: float


class Sampler(random.Random):
    def draw_weighted(self, weight_by_value: dict):
        [value] = self.choices(tuple(weight_by_value), tuple(weight_by_value.values()))
        return value

    def scatter_value(self, mean: float, sigma: float) -> float:
        """Returns a log-normal variate with the given mean."""
        return mean * self.lognormvariate(-(sigma**2) / 2, sigma)


def draw_cpu(sampler: Sampler, model: str, flavor: Flavor) -> float:
    millicores = 1000 * flavor.vcpu_count
    if model != "measured":
        return millicores + {"flavor": 0, "overhead": 100}[model]
    is_saturated = sampler.random() < 0.15
    return millicores * (sampler.uniform(0.9, 1) if is_saturated else 0.02 + 0.98 * sampler.betavariate(1.3, 3))


def draw_memory(sampler: Sampler, model: str, flavor: Flavor) -> float:
    mebibytes = 1024 * flavor.memory_gib
    if model == "measured":
        return mebibytes * (0.15 + 0.85 * sampler.betavariate(3, 1.5))
    return mebibytes + {"flavor": 0, "overhead": mebibytes / 500 + 234 + 8 * flavor.vcpu_count}[model]


def draw_iops(sampler: Sampler, model: str, flavor: Flavor) -> float:
    if model == "flavor":
        return sorted((3750, 1600 * flavor.vcpu_count, 80_000))[1]
    if model == "provisioned":
        return sampler.draw_weighted(PROVISIONED_IOPS) if sampler.random() >= 0.6 else 3000
    return sampler.scatter_value(900 * flavor.vcpu_count**0.7, {"steady": 0.6, "bursty": 1.1}[model])


def draw_disk(sampler: Sampler, model: str, flavor: Flavor) -> float:
    if model == "flavor":
        return flavor.disk_gib
    provisioned_gib = flavor.disk_gib + sampler.draw_weighted(VOLUME_GIB)
    return provisioned_gib if model == "volume" else 8 + provisioned_gib * sampler.betavariate(2, 2)


def draw_network(sampler: Sampler, model: str, flavor: Flavor) -> float:
    if model == "flavor":
        return sorted((1000, 250 * flavor.vcpu_count, 10_000))[1]
    return sampler.scatter_value(150 * flavor.vcpu_count**0.6, {"steady": 0.6, "bursty": 1.2}[model])


DRAW_FUNCTIONS = {"cpu": draw_cpu, "memory": draw_memory, "iops": draw_iops, "disk": draw_disk, "network": draw_network}
