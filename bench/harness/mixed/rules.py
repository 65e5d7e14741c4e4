"""Adds rules on where a VM may run. The current placement meets them, and so does a planted one."""

import random

from harness.mixed.cluster import Cluster

# For each label, the share of the hosts that have it, and the probability that a VM on such a host requires it.
LABEL_SHARES = {"licence=oracle": (0.25, 0.3), "storage=nvme": (0.5, 0.15)}
ALLOWED_SET_COUNT = 2
ALLOWED_HOST_SHARE = 0.3
ALLOWED_VM_PROBABILITY = 0.1
PINNED_HOST_SHARE = 0.08
KEEP_ON_HOST_SHARE = 0.03


def add_rules(cluster: Cluster, rng: random.Random) -> None:
    def sample_share(population: list, share: float) -> list:
        return rng.sample(population, min(len(population), max(1, round(share * len(cluster.hosts)))))

    for label, (host_share, probability) in LABEL_SHARES.items():
        hosts = set(sample_share(cluster.hosts, host_share))
        for vm in cluster.vms:
            if hosts.issuperset(vm.list_known_hosts()) and rng.random() < probability:
                vm.required_labels.add(label)
        # The input contract refuses a label in which hosts differ and that no VM requires.
        if any(label in vm.required_labels for vm in cluster.vms):
            for host in hosts:
                host.labels.add(label)
    for _ in range(ALLOWED_SET_COUNT):
        allowed_hosts = sample_share(cluster.hosts, ALLOWED_HOST_SHARE)
        hosts = set(allowed_hosts)
        for vm in cluster.vms:
            if hosts.issuperset(vm.list_known_hosts()) and rng.random() < ALLOWED_VM_PROBABILITY:
                vm.allowed_hosts = allowed_hosts
    for vm in sample_share([vm for vm in cluster.vms if len(set(vm.list_known_hosts())) == 1], PINNED_HOST_SHARE):
        vm.is_pinned = True
    planted_hosts = list(dict.fromkeys(vm.planted_host for vm in cluster.vms if vm.planted_host))
    for host in sample_share(planted_hosts or cluster.hosts, KEEP_ON_HOST_SHARE):
        host.keep_on = True
