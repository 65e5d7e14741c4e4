"""Builds the nights of nights.ini as tables of VMs. No placement is planted."""

import configparser
import math
from pathlib import Path
from typing import NamedTuple

from harness.fleets import MAX_HOST_FRACTION
from harness.hosting.demands import DRAW_FUNCTIONS, Flavor, Sampler
from harness.hosting.groups import GroupBuilder

DEPLOYMENT_SIZES = {
    "small": {1: 30, 2: 32, 3: 12, 4: 7, 5: 4, 6: 4, 8: 3, 10: 2, 12: 1, 20: 1},
    "replicated": {1: 20, 2: 40, 3: 40},
    "pools": {3: 35, 4: 10, 5: 12, 6: 12, 9: 9, 12: 8, 18: 6, 24: 4, 36: 3, 48: 1},
}
UTILIZATION_RANGES = {"tight": (0.94, 1), "ample": (0.5, 0.75)}
HYPERVISOR_THREAD_COUNT = 4
HYPERVISOR_MEMORY_GIB = 8
# The number of flavors drawn to estimate the volume bound before the night exists.
ESTIMATE_SAMPLE_COUNT = 5000


class Resource(NamedTuple):
    model: str
    sizing: str
    sigma: str = "0"


def parse_distribution(text: str) -> dict[tuple[float, ...], int]:
    entries = (entry.split(":") for entry in text.split())
    return {tuple(map(float, value.split("/"))): int(weight) for value, weight in entries}


def parse_catalog(section: configparser.SectionProxy) -> dict[Flavor, int]:
    if "flavors" in section:
        return {Flavor(*value): weight for value, weight in parse_distribution(section["flavors"]).items()}
    catalog = {}
    for (vcpu_count,), count_weight in parse_distribution(section["vcpus"]).items():
        for (memory_gib, disk_gib), ratio_weight in parse_distribution(section["per_vcpu"]).items():
            flavor = Flavor(vcpu_count, vcpu_count * memory_gib, round(vcpu_count * disk_gib))
            catalog[flavor] = count_weight * ratio_weight
    return catalog


class Night:
    def __init__(self, name: str, parameters: configparser.ConfigParser):
        self.name = name
        self.section = parameters[f"night {name}"]
        self.catalog = parse_catalog(parameters[f"catalog {self.section['catalog']}"])
        self.resources = {key: Resource(*self.section[key].split()) for key in DRAW_FUNCTIONS}
        thread_count, memory_gib, headroom = map(float, self.section["server"].split())
        available = {
            "cpu": 1000 * (thread_count - HYPERVISOR_THREAD_COUNT),
            "memory": 1024 * (memory_gib - HYPERVISOR_MEMORY_GIB),
        }
        self.server_capacities = {
            key: int(amount * (1 - headroom))
            for key, amount in available.items()
            if self.resources[key].sizing == "server"
        }

    def draw_demand(self, sampler: Sampler, key: str, flavor: Flavor) -> float:
        return DRAW_FUNCTIONS[key](sampler, self.resources[key].model, flavor)

    def estimate_hosts_per_vm(self) -> float:
        sampler = Sampler(self.name)
        flavors = [sampler.draw_weighted(self.catalog) for _ in range(ESTIMATE_SAMPLE_COUNT)]
        totals = {key: sum(self.draw_demand(sampler, key, each) for each in flavors) for key in self.server_capacities}
        return self.compute_volume_bound(totals) / ESTIMATE_SAMPLE_COUNT

    def compute_volume_bound(self, totals: dict[str, float]) -> float:
        return max(totals[key] / capacity for key, capacity in self.server_capacities.items())

    def draw_deployment_size(self, sampler: Sampler, estimated_host_count: float) -> int:
        if "large_deployments" in self.section:
            probability, max_fraction = map(float, self.section["large_deployments"].split())
            if sampler.random() < probability:
                return max(round(sampler.uniform(0.3, max_fraction) * estimated_host_count), 2)
        if "deployments" in self.section:
            return sampler.draw_weighted(DEPLOYMENT_SIZES[self.section["deployments"]])
        return 1

    def draw_vms(self, sampler: Sampler, vm_count: int) -> tuple[list[dict[str, int]], list[range]]:
        """Returns the demands of each VM, and the VM indexes of each deployment."""
        estimated_host_count = vm_count * self.estimate_hosts_per_vm()
        demands, deployments = [], []
        while len(demands) < vm_count:
            stop = min(len(demands) + self.draw_deployment_size(sampler, estimated_host_count), vm_count)
            flavor = sampler.draw_weighted(self.catalog)
            means = {key: self.draw_demand(sampler, key, flavor) for key in self.resources}
            if all(means[key] <= capacity for key, capacity in self.server_capacities.items()):
                deployments.append(range(len(demands), stop))
                demands += [self.scatter_demands(sampler, means) for _ in deployments[-1]]
        return demands, deployments

    def scatter_demands(self, sampler: Sampler, means: dict[str, float]) -> dict[str, int]:
        return {
            key: round(sampler.scatter_value(means[key], float(resource.sigma))) or 1
            for key, resource in self.resources.items()
        }

    def generate_table(self, vm_count: int, seed: int) -> tuple[list[dict], dict[str, int]]:
        """Returns the rows of the night's CSV file, and the capacities of a host."""
        sampler = Sampler(f"{self.name} {vm_count} {seed}")
        demands, deployments = self.draw_vms(sampler, vm_count)
        totals = {key: sum(vm[key] for vm in demands) for key in self.resources}
        volume_bound = self.compute_volume_bound(totals)
        capacities = {}
        for key, resource in self.resources.items():
            # A server's resource draws an unused value, so that its sizing does not change the other capacities.
            utilization = sampler.uniform(*UTILIZATION_RANGES.get(resource.sizing, (1, 1)))
            capacities[key] = self.server_capacities.get(key, math.ceil(totals[key] / volume_bound / utilization))
            for vm in demands:
                if vm[key] > capacities[key]:
                    vm[key] = int(MAX_HOST_FRACTION * capacities[key])
        groups = GroupBuilder(sampler, demands, deployments, volume_bound)
        for rule in self.section.get("groups", "").split():
            groups.apply_rule(rule)
        order = list(range(vm_count))
        sampler.shuffle(order)
        rows = [{"name": f"vm-{index:05}", **demands[vm]} for index, vm in enumerate(order)]
        for row, vm in zip(rows, order):
            if vm_groups := groups.anti_affinity_groups[vm]:
                row["anti_affinity_group"] = ";".join(vm_groups)
            if vm in groups.affinity_groups:
                row["affinity_group"] = groups.affinity_groups[vm]
        return rows, capacities


def read_nights() -> list[Night]:
    parameters = configparser.ConfigParser()
    parameters.read_string(Path(__file__).with_name("nights.ini").read_text(encoding="utf-8"))
    return [Night(name.removeprefix("night "), parameters) for name in parameters if name.startswith("night ")]
