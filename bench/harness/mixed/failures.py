"""Adds racks, spread groups and a tolerated failure. The current placement meets the groups, as does a planted one."""

import random

from harness.mixed.cluster import Cluster, Vm

HOSTS_PER_RACK = 20
MIN_RACK_COUNT = 4
SPREAD_VM_SHARE = 0.3
SPREAD_GROUP_SIZES = (2, 2, 3)


def add_spread_groups(cluster: Cluster, rng: random.Random) -> None:
    rack_count = max(MIN_RACK_COUNT, len(cluster.hosts) // HOSTS_PER_RACK)
    for index, host in enumerate(rng.sample(cluster.hosts, len(cluster.hosts))):
        host.failure_domain = f"rack-{index % rack_count:03}"
    members: list[Vm] = []
    group_count, size = 0, rng.choice(SPREAD_GROUP_SIZES)
    for vm in rng.sample(cluster.vms, round(SPREAD_VM_SHARE * len(cluster.vms))):
        if not any(shares_domain(vm, member) for member in members):
            members.append(vm)
        if len(members) == size:
            for member in members:
                member.spread_group = f"spread-{group_count:05}"
            members, group_count, size = [], group_count + 1, rng.choice(SPREAD_GROUP_SIZES)


def shares_domain(first: Vm, second: Vm) -> bool:
    host_pairs = zip(first.list_known_hosts(), second.list_known_hosts())
    return any(one.failure_domain == other.failure_domain for one, other in host_pairs)


def add_tolerated_failure(cluster: Cluster) -> None:
    """A planted optimum needs identical hosts. After a failure, as many of them must be left as were planted."""
    cluster.tolerates_failure = True
    cluster.optimum = cluster.optimum and cluster.optimum + 1
