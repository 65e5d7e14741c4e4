"""Adds affinity and anti-affinity groups to a night. A VM is identified by its index in the list of demands."""

from collections import defaultdict

from harness.hosting.demands import Sampler

# The greatest size of an anti-affinity group, as a fraction of the volume bound.
MAX_GROUP_FRACTION = 0.9


class GroupBuilder:
    def __init__(self, sampler: Sampler, demands: list[dict[str, int]], deployments: list[range], volume_bound: float):
        self.sampler = sampler
        self.demands = demands
        self.deployments = deployments
        self.volume_bound = volume_bound
        self.max_group_size = MAX_GROUP_FRACTION * volume_bound
        self.anti_affinity_groups: dict[int, list[str]] = defaultdict(list)
        self.affinity_groups: dict[int, str] = {}

    def apply_rule(self, name: str) -> None:
        {
            "replicas": lambda: self.add_replica_groups(1),
            "some-replicas": lambda: self.add_replica_groups(0.4),
            "tenants": self.add_tenant_groups,
            "interference": self.add_interference_groups,
            "heavy-io": self.add_heavy_io_groups,
            "affinity": self.add_affinity_pairs,
        }[name]()

    def add_group(self, name: str, members) -> None:
        for vm in members if len(members) >= 2 else ():
            self.anti_affinity_groups[vm].append(name)

    def add_replica_groups(self, probability: float) -> None:
        selected = [item for item in enumerate(self.deployments) if self.sampler.random() < probability]
        for index, deployment in selected:
            if len(deployment) - 1 <= self.max_group_size:
                self.add_group(f"service-{index}", deployment)

    def add_tenant_groups(self) -> None:
        """Makes one group of each run of consecutive deployments. The target sizes have a Pareto distribution."""
        boundaries, target_size = [0], 0
        for deployment in self.deployments:
            size = deployment.start - boundaries[-1]
            if size >= target_size or size + len(deployment) > self.max_group_size:
                boundaries.append(deployment.start)
                target_size = min(3 * self.sampler.paretovariate(0.8), self.max_group_size)
        for index, (start, stop) in enumerate(zip(boundaries, [*boundaries[1:], len(self.demands)])):
            self.add_group(f"tenant-{index}", range(start, stop))

    def add_interference_groups(self) -> None:
        """Makes one group of each of as many random pairs of services as there are services, so groups overlap."""
        services = [deployment for deployment in self.deployments if len(deployment) >= 2]
        draw_count = len(services) if len(services) >= 2 else 0
        samples = (self.sampler.sample(range(len(services)), 2) for _ in range(draw_count))
        for low, high in sorted({(min(sample), max(sample)) for sample in samples}):
            members = [*services[low], *services[high]]
            if len(members) <= self.max_group_size:
                self.add_group(f"interference-{low}-{high}", members)

    def add_heavy_io_groups(self) -> None:
        ranking = range(len(self.demands))
        for resource in ("iops", "network"):
            ranking = sorted(ranking, key=lambda vm: self.demands[vm][resource], reverse=True)
            size = round(self.sampler.uniform(0.5, MAX_GROUP_FRACTION) * self.volume_bound)
            self.add_group(f"heavy-{resource}", ranking[:size])

    def add_affinity_pairs(self) -> None:
        """Pairs the replicas of a quarter of the adjacent deployments. A pair takes at most 60% of a mean load."""
        limits = {key: 0.6 * sum(vm[key] for vm in self.demands) / self.volume_bound for key in self.demands[0]}
        selected = [index for index in range(len(self.deployments) // 2) if self.sampler.random() < 0.25]
        for index in selected:
            for replica_index, pair in enumerate(zip(*self.deployments[2 * index:2 * index + 2])):
                groups = [group for vm in pair for group in self.anti_affinity_groups[vm]]
                fits = all(sum(self.demands[vm][key] for vm in pair) <= limit for key, limit in limits.items())
                if fits and len(set(groups)) == len(groups):
                    self.affinity_groups.update(dict.fromkeys(pair, f"pair-{index}-{replica_index}"))
