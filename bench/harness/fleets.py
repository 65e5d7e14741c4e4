"""Seeded synthetic fleets. A shape draws unscaled demand vectors, which are then scaled to a density."""

import math
import random

# Millicores, MiB, IOPS, GiB and Mbit/s of one host.
CAPACITIES = {"cpu": 96_000, "memory": 786_432, "iops": 160_000, "disk": 24_576, "network": 40_000}
DIMENSION_COUNT = len(CAPACITIES)
MAX_HOST_FRACTION = 0.9

Vectors = list[list[float]]


def draw_lognormal_vector(rng: random.Random, size_sigma: float, resource_sigma: float) -> list[float]:
    """Returns demands that share one size factor, so that the resources of a VM are correlated."""
    size = rng.lognormvariate(0, size_sigma)
    return [size * rng.lognormvariate(0, resource_sigma) for _ in range(DIMENSION_COUNT)]


def draw_by_zipf_rank(rng: random.Random, population: list, count: int) -> list:
    return rng.choices(population, [1 / rank for rank in range(1, len(population) + 1)], k=count)


def draw_heavy_tailed(rng: random.Random, vm_count: int) -> Vectors:
    return [draw_lognormal_vector(rng, 0.45, 0.7) for _ in range(vm_count)]


def draw_uniform(rng: random.Random, vm_count: int) -> Vectors:
    return [[rng.uniform(1, 10) for _ in range(DIMENSION_COUNT)] for _ in range(vm_count)]


def draw_flavors(rng: random.Random, vm_count: int) -> Vectors:
    """Returns copies of a catalog of instance families, each in four sizes."""
    families = [[rng.randint(2, 12) for _ in range(DIMENSION_COUNT)] for _ in range(rng.randint(8, 30))]
    flavors = [[size * demand for demand in family] for family in families for size in (1, 2, 4, 8)]
    rng.shuffle(flavors)
    return draw_by_zipf_rank(rng, flavors, vm_count)


def draw_replicas(rng: random.Random, vm_count: int) -> Vectors:
    """Returns services of 1 to 12 equal VMs."""
    vectors = []
    while len(vectors) < vm_count:
        vectors += [draw_lognormal_vector(rng, 0.45, 0.6)] * rng.choice((1, 2, 2, 3, 3, 3, 5, 8, 12))
    return vectors[:vm_count]


def draw_archetypes(rng: random.Random, vm_count: int) -> Vectors:
    """Returns noisy copies of a few workload profiles, each with one dominant resource."""
    profiles = [draw_lognormal_vector(rng, 0.4, 0.3) for _ in range(2 * DIMENSION_COUNT)]
    for index, profile in enumerate(profiles):
        profile[index % DIMENSION_COUNT] *= 4
    return [
        [demand * rng.lognormvariate(0, 0.25) for demand in profile]
        for profile in draw_by_zipf_rank(rng, profiles, vm_count)
    ]


def draw_catalog_io(rng: random.Random, vm_count: int) -> Vectors:
    """Returns catalog sizes for CPU and memory, and heavy-tailed values for the other resources."""
    return [
        [core_count, core_count * rng.choice((2, 4, 4, 8))]
        + [math.sqrt(core_count) * rng.lognormvariate(0, 1.1) for _ in range(DIMENSION_COUNT - 2)]
        for core_count in draw_by_zipf_rank(rng, [2, 4, 8, 1, 16], vm_count)
    ]


SHAPES = {
    "heavy-tailed": draw_heavy_tailed,
    "uniform": draw_uniform,
    "flavors": draw_flavors,
    "replicas": draw_replicas,
    "archetypes": draw_archetypes,
    "catalog-io": draw_catalog_io,
}


def generate_fleet(shape: str, vm_count: int, density: float, binding_count: int, seed: int) -> list[tuple[int, ...]]:
    """Returns integer demands of about `density` VMs per host, where the first `binding_count` resources bind."""
    rng = random.Random(f"{shape} {vm_count} {density:g} {binding_count} {seed}")
    columns = []
    for dimension, (values, capacity) in enumerate(zip(zip(*SHAPES[shape](rng, vm_count)), CAPACITIES.values())):
        utilization = rng.uniform(0.975, 1) if dimension < binding_count else rng.uniform(0.55, 0.85)
        fractions = scale_to_total(values, utilization * vm_count / density)
        columns.append([max(1, round(fraction * capacity)) for fraction in fractions])
    return list(zip(*columns))


def scale_to_total(values: tuple[float, ...], total: float) -> list[float]:
    """Returns min(factor * value, MAX_HOST_FRACTION) for the factor at which the results sum to `total`."""
    uncapped_sum = sum(values)
    factor = total / uncapped_sum
    for value in sorted(values, reverse=True)[:-1]:
        if factor * value <= MAX_HOST_FRACTION:
            break
        total -= MAX_HOST_FRACTION
        uncapped_sum -= value
        factor = total / uncapped_sum
    return [min(factor * value, MAX_HOST_FRACTION) for value in values]
