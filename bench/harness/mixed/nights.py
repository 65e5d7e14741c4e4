"""The nights of the suites with mixed hosts. A night is a function of its name, VM count and seed."""

import math
import random
from collections.abc import Callable, Iterator
from functools import partial

from harness.fleets import CAPACITIES
from harness.hosting.nights import read_nights
from harness.mixed.cluster import Cluster, Host, Vm
from harness.mixed.failures import add_spread_groups, add_tolerated_failure
from harness.mixed.rules import add_rules

LOAD_RANGE = (0.7, 0.9)
FULL_LOAD_RANGE = (0.85, 0.9)
# The factors by which a larger host type exceeds the smallest one in cpu, memory, iops, disk and network.
LARGER_TYPE_FACTORS = [(1.25, 1.5, 1.25, 1.25, 1.25), (1.5, 1, 1.25, 1, 1.5), (1, 1.5, 1, 1.5, 1), (2, 2, 1.5, 2, 2)]
LARGER_HOST_SHARE_RANGE = (0.3, 0.5)
# The share of the VMs that fit only a larger host type.
OVERSIZED_VM_SHARE = 0.003
HOSTING_NIGHTS = (
    "vps-resident dedicated-catalog dedicated-overhead cloud-noise series-large database-replicas "
    "in-memory workers-pools game-servers analytics memory-optimized compute-optimized"
).split()
REGION_NIGHTS = "dedicated-catalog series-noise cloud-noise in-memory database-replicas analytics".split()
DISTINCT_RESOURCES = [f"r{index:02}" for index in range(1, 13)]
DISTINCT_MEAN_CAPACITY = 1_000_000

ClusterFactory = Callable[[int, random.Random], Cluster]


class HostTypes:
    """One to five host types. The first is the smallest in every resource, and the most common."""

    def __init__(self, smallest_capacities: list[int], type_count: int, rng: random.Random):
        self.rng = rng
        self.capacities = [smallest_capacities] + [
            [int(capacity * factor) for capacity, factor in zip(smallest_capacities, factors)]
            for factors in rng.sample(LARGER_TYPE_FACTORS, type_count - 1)
        ]
        weights = [rng.uniform(0.5, 1.5) for _ in self.capacities[1:]]
        self.weights = [sum(weights) * (1 / rng.uniform(*LARGER_HOST_SHARE_RANGE) - 1) or 1, *weights]

    def draw_host(self) -> Host:
        return Host(self.rng.choices(self.capacities, self.weights)[0])


def create_hosting_cluster(
    name: str, type_count: int, vm_count: int, rng: random.Random, load_range: tuple[float, float] = LOAD_RANGE
) -> Cluster:
    """Returns the VMs of a night of the hosting suite. That night's host is the smallest type."""
    night = next(night for night in read_nights() if night.name == name)
    rows, capacities = night.generate_table(vm_count, rng.randrange(2**31))
    vms = [
        Vm([row[resource] for resource in capacities], [*filter(None, row.get("anti_affinity_group", "").split(";"))])
        for row in rows
    ]
    types = HostTypes(list(capacities.values()), type_count, rng)
    for vm in rng.sample(vms, round(OVERSIZED_VM_SHARE * vm_count) if type_count > 1 else 0):
        smallest, larger = types.capacities[0], rng.choice(types.capacities[1:])
        dimension = max(range(len(larger)), key=lambda dimension: larger[dimension] / smallest[dimension])
        vm.demands[dimension] = int(smallest[dimension] * rng.uniform(1.02, 1.2))
    cluster = Cluster(list(capacities), vms, [Host(capacities) for capacities in types.capacities])
    cluster.add_hosts(rng.uniform(*load_range), types.draw_host)
    cluster.spread_vms(types.draw_host, rng)
    return cluster


def create_distinct_cluster(density: int, vm_count: int, rng: random.Random) -> Cluster:
    """Returns hosts that all differ in 12 resources, and about `density` heavy-tailed VMs for each."""

    def draw_host() -> Host:
        size = DISTINCT_MEAN_CAPACITY * rng.choice((0.5, 0.75, 1, 1, 1.25, 1.5))
        return Host([round(size * rng.uniform(0.75, 1.25)) for _ in DISTINCT_RESOURCES])

    load = rng.uniform(*LOAD_RANGE)
    means = [DISTINCT_MEAN_CAPACITY * load / density * rng.uniform(0.75, 1) for _ in DISTINCT_RESOURCES]

    def draw_vm() -> Vm:
        size = rng.lognormvariate(-0.32, 0.8)
        demands = (math.ceil(mean * size * rng.lognormvariate(-0.08, 0.4)) for mean in means)
        return Vm([min(demand, DISTINCT_MEAN_CAPACITY * 3 // 4) for demand in demands])

    cluster = Cluster(DISTINCT_RESOURCES, [draw_vm() for _ in range(vm_count)])
    cluster.add_hosts(load, draw_host)
    cluster.spread_vms(draw_host, rng)
    return cluster


def create_planted_cluster(density: int, type_count: int, vm_count: int, rng: random.Random) -> Cluster:
    """Divides hosts into `density` VMs each, and adds hosts with no more cpu than any of them.

    The divided hosts have less free cpu in all than the smallest host has. So fewer hosts lack the cpu, and their count
    is the optimum.
    """
    types = HostTypes(list(CAPACITIES.values()), type_count, rng)
    planted_hosts = [types.draw_host() for _ in range(max(2, vm_count // density))]
    max_free_cpu = (CAPACITIES["cpu"] - 1) // len(planted_hosts)
    cluster = Cluster(list(CAPACITIES), [], list(planted_hosts), len(planted_hosts))
    for host in planted_hosts:
        totals = [host.capacities[0] - max_free_cpu, *(int(rng.uniform(0.8, 1) * each) for each in host.capacities[1:])]
        sizes = [rng.lognormvariate(0, 0.5) for _ in range(density)]
        columns = [divide_total(total, [size * rng.lognormvariate(0, 0.3) for size in sizes]) for total in totals]
        cluster.vms += [Vm(list(demands), planted_host=host) for demands in zip(*columns)]
        # Some VMs are on their planted host already, so that they can be pinned.
        if rng.random() < 0.2:
            host.add_vm(cluster.vms[-1])

    min_cpu = min(host.capacities[0] for host in planted_hosts)

    def draw_host() -> Host:
        cpu, *other_capacities = types.draw_host().capacities
        return Host([cpu, *other_capacities] if cpu <= min_cpu else types.capacities[0])

    # A VM that exceeds the added hosts might find no room later.
    for vm in cluster.vms:
        if vm.planted_host and not vm.current_host and not Host(types.capacities[0]).can_receive(vm):
            vm.planted_host.add_vm(vm)
    cluster.add_hosts(rng.uniform(*LOAD_RANGE), draw_host)
    cluster.spread_vms(draw_host, rng)
    return cluster


def divide_total(total: int, weights: list[float]) -> list[int]:
    """Returns integers in proportion to `weights` whose sum is `total`."""
    parts = [int(total * weight / sum(weights)) for weight in weights]
    return [parts[0] + total - sum(parts), *parts[1:]]


def create_with_rules(create_cluster: ClusterFactory, vm_count: int, rng: random.Random) -> Cluster:
    cluster = create_cluster(vm_count, rng)
    add_rules(cluster, rng)
    return cluster


def create_with_failure_rules(
    create_cluster: ClusterFactory, rule_names: str, vm_count: int, rng: random.Random
) -> Cluster:
    cluster = create_cluster(vm_count, rng)
    if "spread" in rule_names:
        add_spread_groups(cluster, rng)
    if "restart" in rule_names:
        add_tolerated_failure(cluster)
    return cluster


def list_failure_nights() -> Iterator[tuple[str, ClusterFactory]]:
    factories = {f"planted-k{density:02}-t1": partial(create_planted_cluster, density, 1) for density in (5, 20)}
    for index, name in enumerate(REGION_NIGHTS):
        create_cluster = partial(create_hosting_cluster, name, 1 + index % 3)
        if index % 3 == 2:
            factories[f"{name}-t3-rules"] = partial(create_with_rules, create_cluster)
        else:
            factories[f"{name}-t{1 + index % 3}"] = create_cluster
    for name, create_cluster in factories.items():
        for rule_names in ("spread", "restart", "spread-restart"):
            yield f"{name}-{rule_names}", partial(create_with_failure_rules, create_cluster, rule_names)


def list_nights(suite: str) -> Iterator[tuple[str, ClusterFactory]]:
    if suite == "failures":
        yield from list_failure_nights()
        return
    if suite == "distinct":
        for density in (5, 10, 25, 50):
            yield f"distinct-k{density:02}", partial(create_distinct_cluster, density)
        return
    if suite == "region":
        for index, name in enumerate(REGION_NIGHTS):
            for type_count in (1, 2 + index % 3):
                yield f"{name}-t{type_count}", partial(create_hosting_cluster, name, type_count)
        return
    if suite == "full":
        for index, name in enumerate(HOSTING_NIGHTS):
            type_count = (1, 1, 3)[index % 3]
            yield f"{name}-t{type_count}", partial(create_hosting_cluster, name, type_count, load_range=FULL_LOAD_RANGE)
        return
    if suite == "planted":
        factories = {
            f"planted-k{density:02}-t{type_count}": partial(create_planted_cluster, density, type_count)
            for type_count, density in enumerate((3, 5, 8, 20), start=2)
        }
    else:
        factories = {
            f"{name}-t{2 + index % 4}": partial(create_hosting_cluster, name, 2 + index % 4)
            for index, name in enumerate(HOSTING_NIGHTS)
        }
    for name, create_cluster in factories.items():
        yield name, create_cluster
        yield f"{name}-rules", partial(create_with_rules, create_cluster)
