#!/usr/bin/env python3
"""Checks a Roundpack output directory: the placement, the order of its moves, and the arithmetic of the root bound.

usage: check_run.py DIRECTORY

It needs only Python's standard library and shares no code with Roundpack. docs/verification.md specifies the files.
"""

import base64
import csv
import json
import math
import operator
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Set
from fractions import Fraction
from functools import reduce
from itertools import groupby
from pathlib import Path

# The format_version of an instance.json in which every host is filled up to the same size, and accepts every VM.
ONE_SIZE_VERSION = 1
# The format_version of one in which the stopped VMs are placed and moved like the others.
STOPPED_VMS_VERSION = 3
# The actions of the hosts that are on after the plan.
STAYING_ON = ("keep", "spare", "power_on", "add")
# The outcomes whose plans may be executed, if only after their relocations.
EXECUTED_OUTCOMES = ("executable", "clusters_refused", "relocation_required")


def check_condition(condition, message):
    if not condition:
        raise ValueError(message)


def read_json(path):
    return json.loads(path.read_text(encoding="utf-8"), parse_float=Fraction)


class HostBitmap(Set):
    """An entry of host_sets. Thousands of them would not fit into memory as sets of names."""

    def __init__(self, index_by_host: dict[str, int], bitmap: str) -> None:
        self.index_by_host, self.bits = index_by_host, base64.b64decode(bitmap, validate=True)
        self.size = bin(int.from_bytes(self.bits, "little")).count("1")

    @classmethod
    def _from_iterable(cls, hosts) -> frozenset:
        return frozenset(hosts)

    def __contains__(self, host) -> bool:
        index = self.index_by_host.get(host)
        return index is not None and index // 8 < len(self.bits) and bool(self.bits[index // 8] >> index % 8 & 1)

    def __iter__(self):
        return filter(self.__contains__, self.index_by_host)

    def __len__(self) -> int:
        return self.size

    # Each entry is one object, and the sets are compared only as keys of caches.
    __eq__, __hash__ = object.__eq__, object.__hash__


def resolve_host_sets(instance: dict) -> None:
    """Replaces each index into host_sets with its set."""
    table = instance.get("host_sets", {"hosts": [], "bitmaps": []})
    index_by_host = {host: index for index, host in enumerate(table["hosts"])}
    host_sets = [HostBitmap(index_by_host, bitmap) for bitmap in table["bitmaps"]]
    for vm in instance["vms"] + instance.get("stopped_vms", []):
        for field in ("allowed_hosts", "placement_hosts"):
            if isinstance(vm.get(field), int):
                check_condition(0 <= vm[field] < len(host_sets), f"{field} ({vm[field]}) is no index into host_sets")
                vm[field] = host_sets[vm[field]]


def get_allowed_hosts(vm: dict) -> Set:
    hosts = vm.get("allowed_hosts", [])
    return hosts if isinstance(hosts, HostBitmap) else frozenset(hosts)


def read_rows(path):
    """Returns the rows below the header, without the apostrophes that keep spreadsheets from evaluating them."""
    with path.open(encoding="utf-8", newline="") as file:
        return [[re.sub(r"(?<![^;\t\r\n])'", "", cell) for cell in row] for row in csv.reader(file)][1:]


def compute_usable_quantity(resource):
    usable_fraction = resource["overcommit"] * (1 - resource["headroom"])
    return (resource["host_capacity"] - resource.get("reserved", 0)) * usable_fraction - resource.get("agent_demand", 0)


def get_label(resource):
    """Returns the header of a sample, or the name of any other resource."""
    return resource.get("sample", resource["name"])


def compute_limit_quantity(resource):
    """Returns the load that a host may have while VMs move."""
    return resource["host_capacity"] * resource["overcommit"] - resource.get("agent_demand", 0)


def compute_capacity(resource):
    return max(0, math.floor(compute_usable_quantity(resource) * resource["scale"]))


def compute_exact_loads(resources, vms):
    """Returns the total demands of `vms` in the resources' units, without rounding."""
    if all("exact_demands" in vm for vm in vms):
        return [sum(vm["exact_demands"][dimension] for vm in vms) for dimension in range(len(resources))]
    totals = map(sum, zip(*(vm["demands"] for vm in vms)))
    return [Fraction(total, resource["scale"]) for total, resource in zip(totals, resources)]


def check_fields(result, expected_fields):
    for field, expected in expected_fields.items():
        actual = result.get(field)
        check_condition(actual == expected, f"result.json: {field} is {actual}, expected {expected}")


def list_host_states(instance):
    """Returns the state of each existing host. Those of a cluster without a plan count as unavailable."""
    states = {vm["current_host"]: "on" for vm in instance["vms"] if vm.get("current_host") is not None}
    states |= {vm["host"]: "unavailable" for vm in instance.get("unplanned_vms", []) if vm["kind"] == "immovable"}
    skipped_clusters = instance["source"].get("skipped_clusters", [])
    states |= {host: "unavailable" for entry in skipped_clusters for host in entry["hosts"]}
    return states | {host["name"]: host["state"] for host in instance.get("hosts", [])}


def list_closed_hosts(instance):
    """Returns the hosts that accept no VM."""
    closed_hosts = {host for host, state in list_host_states(instance).items() if state not in ("on", "off")}
    return closed_hosts | {vm["host"] for vm in instance.get("unplanned_vms", []) if vm["kind"] == "immovable"}


def list_kept_hosts(instance):
    return {host["name"] for host in instance.get("hosts", []) if host.get("keep_on")} - list_closed_hosts(instance)


def list_open_hosts(instance):
    return list_host_states(instance).keys() - list_closed_hosts(instance)


def get_policy(instance: dict, option: str, default):
    """Returns the value of an option, which the schema's policy for the cluster replaces."""
    source = instance["source"]
    policy = source["options"].get("schema", {}).get("clusters", {}).get(source.get("cluster"), {})
    return policy.get(option, source["options"].get(option, default))


def get_policy_count(instance: dict, option: str) -> int:
    """Returns min_hosts, spare_hosts or tolerate_failures."""
    return int(get_policy(instance, option, 0))


class HostCosts:
    """What each host adds to the objective: 1, or its cost. The certificates count in multiples of `unit`.

    A host with a cost of 0 stays on, and counts as one unit in them. `offset` is the sum of those units.
    """

    def __init__(self, instance: dict) -> None:
        self.is_minimized, open_hosts = get_policy(instance, "minimize", "hosts") == "cost", list_open_hosts(instance)
        texts = {host["name"]: host["cost"] for host in instance.get("hosts", [])
                 if self.is_minimized and host["name"] in open_hosts}
        self.scale = 10 ** max((len(text.partition(".")[2]) for text in texts.values()), default=0)
        self.cost_by_host = {host: Fraction(text) for host, text in texts.items()}
        zero_cost_hosts = {host for host, cost in self.cost_by_host.items() if cost == 0}
        check_condition(all(cost >= 0 for cost in self.cost_by_host.values()), "a host's cost is negative")
        check_condition(zero_cost_hosts <= list_kept_hosts(instance), "a host with a cost of 0 lacks keep_on")
        scaled_costs = [int(cost * self.scale) for cost in self.cost_by_host.values()]
        self.unit = Fraction(reduce(math.gcd, scaled_costs, 0) or 1, self.scale)
        self.cost_by_host |= dict.fromkeys(zero_cost_hosts, self.unit)
        self.offset = len(zero_cost_hosts) * self.unit
        self.max_cost = max(self.cost_by_host.values(), default=Fraction(1))

    def get_cost(self, host) -> Fraction:
        """An added host costs as much as the most expensive one."""
        return self.cost_by_host.get(host, self.max_cost)

    def describe_bound(self, bound: int) -> str:
        if self.is_minimized:
            return f"The cost is at least {float(bound * self.unit - self.offset):.15g}"
        return f"At least {bound} hosts are needed"


def list_stored_vms(instance: dict) -> list[dict]:
    """Returns the stopped VMs that are not placed, and whose storage reduces the capacity of their hosts."""
    placed_indexes = {vm["unplanned_index"] for vm in instance.get("stopped_vms", [])}
    rows = instance["unplanned_vms"] if instance["format_version"] == STOPPED_VMS_VERSION else []
    return [vm for index, vm in enumerate(rows) if vm["kind"] == "stopped" and index not in placed_indexes]


def add_stopped_vms(directory: Path, instance: dict) -> list[list[str]]:
    """Appends the placed stopped VMs to those of `instance`, and returns their names with their final hosts."""
    rows, placement, rules = read_rows(directory / "unplanned.csv"), [], HostRules(instance)
    for vm in instance.get("stopped_vms", []):
        row, target = instance["unplanned_vms"][vm["unplanned_index"]], rows[vm["unplanned_index"]][4]
        scaled = [math.ceil(demand * each["scale"]) for demand, each in zip(row["demands"], instance["resources"])]
        is_equal = (row["kind"], row["host"], scaled) == ("stopped", vm["current_host"], vm["demands"])
        is_equal &= compute_exact_loads(instance["resources"], [vm]) == row["demands"]
        keeps_domain = rules.get_domain(target or row["host"]) == rules.get_domain(row["host"])
        expected = dict(row, spread_groups=vm.get("spread_groups", [])) if keeps_domain else row
        is_equal &= bool(vm.get("pinned")) or (list_groups(vm) == list_groups(expected) and not row.get("pinned"))
        check_condition(is_equal, f"the stopped VM {row['name']!r} differs from its row")
        if target:
            rules.check_accepted(row, target)
        instance["vms"].append(dict(vm, kind="stopped", min_capacities=row.get("min_capacities", [])))
        placement.append([vm["name"], target or row["host"]])
    return placement


def is_inactive(vms: list[dict]) -> bool:
    """Returns whether the VMs of an item neither restart nor hinder a restart by their groups."""
    return all("kind" in vm and not vm.get("pinned") for vm in vms)


def list_real_resources(instance):
    """Returns the resources of each host, with its own capacities and agents. An added host has the instance's."""
    resources, states, open_hosts = instance["resources"], list_host_states(instance), list_open_hosts(instance)
    capacities_by_host = {host["name"]: host.get("capacities") for host in instance.get("hosts", [])}
    agent_demands = defaultdict(lambda: [0] * len(resources))
    for vm in instance.get("unplanned_vms", []):
        if vm["kind"] == "agent":
            agent_demands[vm["host"]] = list(map(sum, zip(agent_demands[vm["host"]], vm["demands"])))
    stored_demands = defaultdict(lambda: [0] * len(resources))
    for vm in list_stored_vms(instance):
        stored_demands[vm["host"]] = list(map(sum, zip(stored_demands[vm["host"]], vm["demands"])))
    largest_demands = list(map(max, zip(*(agent_demands[host] for host in open_hosts))))
    resources_by_host = defaultdict(lambda: resources)
    for host, state in states.items():
        capacities = capacities_by_host.get(host) or [resource["host_capacity"] for resource in resources]
        demands = largest_demands if state == "off" and host in open_hosts else agent_demands[host]
        demands, resources_by_host[host] = list(map(operator.add, demands, stored_demands[host])), []
        for resource, capacity, demand in zip(resources, capacities, demands):
            if instance["format_version"] == ONE_SIZE_VERSION:
                is_large_enough = capacity >= resource["host_capacity"]
                check_condition(is_large_enough, f"host {host!r} is smaller than the planned size")
                is_reserved = demand <= resource.get("agent_demand", 0) or host not in open_hosts
                check_condition(is_reserved, f"the agents of host {host!r} need more than agent_demand")
                demand = resource.get("agent_demand", 0)
            resources_by_host[host].append(dict(resource, host_capacity=capacity, agent_demand=demand))
    return resources_by_host


class HostRules:
    """Where a VM may run, apart from room, pins and states. Whoever adds a host must make it meet every rule."""

    def __init__(self, instance: dict) -> None:
        self.instance, self.resources_by_host = instance, list_real_resources(instance)
        self.labels_by_host = {host: set() for host in list_host_states(instance)}
        self.labels_by_host |= {host["name"]: set(host.get("labels", [])) for host in instance.get("hosts", [])}
        self.domain_by_host = {host["name"]: host.get("failure_domain") for host in instance.get("hosts", [])}
        self.physical_dimensions = [
            dimension for dimension, resource in enumerate(instance["resources"])
            if dimension in instance.get("physical_dimensions", [])
            or (resource["name"] in ("cpu", "memory") and resource["overcommit"] > 1)
        ]

    def get_domain(self, host) -> tuple:
        """A host without a failure_domain, such as an added one, shares its domain with no other."""
        domain = self.domain_by_host.get(host)
        return ("domain", domain) if domain else ("host", host)

    def list_needs(self, vm: dict) -> tuple:
        """Overcommit applies to a sum. So a host must physically have what the VM needs, or as much as its own."""
        if "needs" in vm:
            # That of a virtual item.
            return vm["needs"]
        min_capacities = list(enumerate(vm.get("min_capacities", [])))
        has_choice = vm.get("current_host") is not None or "host_types" in self.instance
        for dimension in self.physical_dimensions if has_choice and "kind" not in vm else []:
            quantity = compute_exact_loads(self.instance["resources"], [vm])[dimension]
            if vm.get("current_host") is not None:
                quantity = min(quantity, self.resources_by_host[vm["current_host"]][dimension]["host_capacity"])
            min_capacities.append((dimension, quantity))
        return frozenset(vm.get("required_labels", [])), get_allowed_hosts(vm), tuple(min_capacities)

    def find_violated_rule(self, needs: tuple, host: str) -> str:
        """Returns the rule that keeps a VM with `needs` off `host`, or an empty string."""
        required_labels, allowed_hosts, min_capacities = needs
        if host not in self.labels_by_host:
            return ""
        if not required_labels <= self.labels_by_host[host]:
            return "its required_labels"
        if allowed_hosts and host not in allowed_hosts:
            return "its allowed_hosts"
        for dimension, quantity in min_capacities:
            if self.resources_by_host[host][dimension]["host_capacity"] < quantity:
                return f"the host's physical {self.instance['resources'][dimension]['name']}"
        return ""

    def check_accepted(self, vm: dict, host: str) -> None:
        rule = self.find_violated_rule(self.list_needs(vm), host)
        check_condition(not rule, f"VM {vm['name']!r} must not be on host {host!r}, because of {rule}")


def count_spread_members(instance: dict) -> Counter:
    return Counter(group for vm in instance["vms"] for group in vm.get("spread_groups", []))


def count_hosts(instance, used_hosts):
    """Counts `used_hosts` and those that a rule keeps on. With types or failure rules, an added one makes all count."""
    open_hosts, spread_sizes = list_open_hosts(instance), count_spread_members(instance).values()
    has_failure_rules = get_policy_count(instance, "tolerate_failures") or max(spread_sizes, default=0) > 1
    counts_all = (instance.get("host_types") or has_failure_rules) and not used_hosts <= open_hosts
    kept_hosts = open_hosts if counts_all else list_kept_hosts(instance)
    return max(get_policy_count(instance, "min_hosts"), len(used_hosts | kept_hosts))


def check_placement(instance, rows):
    """Checks every capacity, group, pin, rule on hosts and host state."""
    names, rules = sorted(vm["name"] for vm in instance["vms"]), HostRules(instance)
    check_condition(sorted(name for name, _ in rows) == names, "placement.csv must list each VM exactly once")
    host_by_name, host_by_group, vms_by_host = dict(rows), {}, defaultdict(list)
    for vm in instance["vms"]:
        host, group = host_by_name[vm["name"]], vm.get("affinity_group")
        vms_by_host[host].append(vm)
        rules.check_accepted(vm, host)
        may_end = host in vm.get("placement_hosts", [host]) or host not in rules.labels_by_host
        check_condition(may_end, f"VM {vm['name']!r} must not end on host {host!r}, because of its placement_hosts")
        if group is not None:
            check_condition(host_by_group.setdefault(group, host) == host, f"affinity group {group!r} is split")
        if vm.get("pinned"):
            check_condition(host == vm["current_host"], f"pinned VM {vm['name']!r} is on host {host!r}")
    for host in list_closed_hosts(instance):
        check_condition(host not in vms_by_host, f"host {host!r} is in maintenance or unavailable")
    for host, vms in vms_by_host.items():
        exact_loads = compute_exact_loads(instance["resources"], vms)
        has_one_size = instance["format_version"] == ONE_SIZE_VERSION
        for dimension, resource in enumerate(instance["resources"] if has_one_size else rules.resources_by_host[host]):
            load, capacity = sum(vm["demands"][dimension] for vm in vms), compute_capacity(resource)
            check_condition(load <= capacity, f"host {host!r} is overloaded: {get_label(resource)} {load} > {capacity}")
            message = f"host {host!r} is overloaded: the exact demands for {resource['name']} exceed its capacity"
            check_condition(exact_loads[dimension] <= max(0, compute_usable_quantity(resource)), message)
        for group, count in Counter(group for vm in vms for group in vm["anti_affinity_groups"]).items():
            check_condition(count == 1, f"host {host!r} holds {count} VMs of anti-affinity group {group!r}")
    members = Counter((group, rules.get_domain(host_by_name[vm["name"]]))
                      for vm in instance["vms"] for group in vm.get("spread_groups", []))
    for (group, (kind, name)), count in members.items():
        check_condition(count == 1, f"{kind} {name!r} holds {count} VMs of spread group {group!r}")


def check_restarts(directory: Path, instance: dict, result: dict, rows: list) -> dict:
    """Checks restarts.csv, and returns the greatest loads that each restart host has after the failure of a host."""
    path, vms = directory / "restarts.csv", [vm for vm in instance["vms"] if "kind" not in vm]
    if not get_policy_count(instance, "tolerate_failures"):
        has_claim = path.exists() or "tolerated_failures" in result
        check_condition(not has_claim, "the input tolerates no failure, but restarts.csv or result.json does")
        return {}
    restarts, host_by_name, rules = read_rows(path), dict(rows), HostRules(instance)
    is_complete = [row[:2] for row in restarts] == [[vm["name"], host_by_name[vm["name"]]] for vm in vms]
    check_condition(is_complete, "restarts.csv must list each VM once, with its host")
    exempt_count = sum(not row[2] for row in restarts)
    pinned_groups = {vm.get("affinity_group") for vm in instance["vms"] if vm.get("pinned")} - {None}
    target_by_group = {vm["affinity_group"]: row[2] for vm, row in zip(vms, restarts) if vm.get("affinity_group")}
    vms_by_host, vms_by_route, closed_hosts = defaultdict(list), defaultdict(list), list_closed_hosts(instance)
    for vm in instance["vms"]:
        host, group = host_by_name[vm["name"]], vm.get("affinity_group")
        vms_by_host[host].append(vm)
        # A stopped VM follows the running members of its affinity group.
        if "kind" in vm and (vm.get("pinned") or group in pinned_groups or group in target_by_group):
            vms.append(vm)
            restarts.append([vm["name"], host, target_by_group.get(group, "")])
    occupied = {(group, host_by_name[vm["name"]]) for vm in vms for group in vm["anti_affinity_groups"]}
    for vm, (name, host, target) in zip(vms, restarts):
        group, restart = vm.get("affinity_group"), f"the restart of VM {name!r} on {target!r}"
        if vm.get("pinned") or group in pinned_groups:
            check_condition(not target, f"{restart} violates a pin")
            continue
        check_condition(target not in ("", host) and target not in closed_hosts, f"{restart} has no usable host")
        rules.check_accepted(vm, target)
        is_together = group is None or target_by_group.setdefault(group, target) == target
        check_condition(is_together, f"{restart} splits an affinity group")
        is_joined = any((each, target) in occupied for each in vm["anti_affinity_groups"])
        check_condition(not is_joined, f"{restart} joins an anti-affinity group")
        vms_by_route[host, target].append(vm)
    own_loads = {host: compute_exact_loads(instance["resources"], members) for host, members in vms_by_host.items()}
    peak_loads = {}
    for (host, target), arriving_vms in vms_by_route.items():
        loads = compute_exact_loads(instance["resources"], arriving_vms)
        loads = list(map(sum, zip(loads, own_loads[target]))) if target in own_loads else loads
        peak_loads[target] = list(map(max, loads, peak_loads.get(target, loads)))
    for target, loads in peak_loads.items():
        for load, resource in zip(loads, rules.resources_by_host[target]):
            message = f"the restarts on host {target!r} exceed capacity x overcommit for {get_label(resource)}"
            check_condition(load <= max(0, compute_limit_quantity(resource)), message)
    check_fields(result, {"tolerated_failures": 1, "exempt_vms": exempt_count})
    print(f"The VMs of any one host can restart on the others, apart from {exempt_count} that a pin exempts.")
    return peak_loads


def check_target(resources, host, vms, arriving_vm):
    """Checks a host that holds `vms`, which include `arriving_vm`, and returns whether it is in its headroom."""
    move, uses_headroom = f"the move of {arriving_vm['name']!r} to {host!r}", False
    exact_loads = compute_exact_loads(resources, vms)
    for dimension, resource in enumerate(resources):
        load = sum(vm["demands"][dimension] for vm in vms)
        limit = max(0, compute_limit_quantity(resource)) * resource["scale"]
        check_condition(load <= limit, f"{move} exceeds capacity x overcommit: {get_label(resource)} {load} > {limit}")
        message = f"{move} exceeds capacity x overcommit with the exact demands for {resource['name']}"
        check_condition(exact_loads[dimension] <= max(0, compute_limit_quantity(resource)), message)
        uses_headroom |= load > compute_capacity(resource)
    groups = set(arriving_vm["anti_affinity_groups"])
    is_joined = any(vm is not arriving_vm and groups.intersection(vm["anti_affinity_groups"]) for vm in vms)
    check_condition(not is_joined, f"{move} joins an anti-affinity group")
    return uses_headroom


def replay_moves(instance, result, moves, final_hosts):
    """Executes the rows of migrations.csv by the rules of docs/planning.md.

    Returns how many use headroom, and the greatest loads that each target has when a VM arrives.
    """
    vms = {vm["name"]: vm for vm in instance["vms"] if vm.get("current_host") is not None}
    host_by_name = {name: vm["current_host"] for name, vm in vms.items()}
    vms_by_host, names_by_group, headroom_move_count, peak_loads = defaultdict(dict), defaultdict(set), 0, {}
    for name, vm in vms.items():
        vms_by_host[vm["current_host"]][name] = vm
        names_by_group[vm.get("affinity_group")].add(name)
    closed_hosts, rules = list_closed_hosts(instance), HostRules(instance)
    real_resources = rules.resources_by_host
    for expected_step, (step, step_moves) in enumerate(groupby(moves, key=lambda move: int(move[3])), start=1):
        check_condition(step == expected_step, f"migrations.csv: step is {step}, expected {expected_step}")
        targets, moving_vms_by_host = {}, defaultdict(list)
        for name, source, target, *_ in step_moves:
            is_on_source = host_by_name.get(name) == source != target and name not in targets
            check_condition(is_on_source, f"step {step}: VM {name!r} cannot move from {source!r} to {target!r}")
            check_condition(not vms[name].get("pinned"), f"step {step}: VM {name!r} is pinned")
            check_condition(target not in closed_hosts, f"step {step}: {target!r} is in maintenance or unavailable")
            rules.check_accepted(vms[name], target)
            targets[name], vms_by_host[target][name] = target, vms[name]
            headroom_move_count += check_target(real_resources[target], target, vms_by_host[target].values(), vms[name])
            loads = compute_exact_loads(instance["resources"], vms_by_host[target].values())
            peak_loads[target] = list(map(max, loads, peak_loads.get(target, loads)))
            for host in (source, target):
                moving_vms_by_host[host].append(vms[name])
        for host, moving_vms in moving_vms_by_host.items():
            groups = {vm.get("affinity_group") for vm in moving_vms}
            is_allowed = len(moving_vms) <= result["max_parallel_moves"] or (len(groups) == 1 and None not in groups)
            check_condition(is_allowed, f"step {step}: host {host!r} has {len(moving_vms)} moves at once")
        for group in {vms[name].get("affinity_group") for name in targets} - {None}:
            names = names_by_group[group]
            moving_names = names & targets.keys()
            away_names = {name for name in names if host_by_name[name] != final_hosts[name]}
            is_together = moving_names in (names, away_names) and len({targets[name] for name in moving_names}) == 1
            check_condition(is_together, f"step {step}: affinity group {group!r} does not move as one")
        for name, target in targets.items():
            del vms_by_host[host_by_name[name]][name]
            host_by_name[name] = target
    for name, host in host_by_name.items():
        check_condition(host == final_hosts[name], f"migrations.csv does not take VM {name!r} to {final_hosts[name]!r}")
    return headroom_move_count, peak_loads


def check_dependencies(instance, moves, dependencies, stored_vms):
    """Gives each host its arrivals in order, and removes only the VMs whose departures they depend on."""
    vms, vms_by_host = {vm["name"]: vm for vm in instance["vms"]}, defaultdict(dict)
    for name, vm in vms.items():
        vms_by_host[vm.get("current_host")][name] = vm
    awaited_by_host, last_moves, rules = defaultdict(set), {}, HostRules(instance)
    for host, vm in stored_vms:
        rules.resources_by_host[host] = [dict(resource, agent_demand=resource.get("agent_demand", 0) + demand)
                                         for resource, demand in zip(rules.resources_by_host[host], vm["demands"])]
    for index, ((name, _, target, step, *_), awaited) in enumerate(zip(moves, dependencies)):
        departures = {other for other in awaited if moves[other][1] == target}
        is_complete = awaited_by_host[target] <= departures and (name not in last_moves or last_moves[name] in awaited)
        is_acyclic = all(int(moves[other][3]) < int(step) for other in awaited)
        check_condition(is_complete and is_acyclic, f"schedule.csv: the dependencies of move {index + 1} are wrong")
        for other in departures - awaited_by_host[target]:
            del vms_by_host[target][moves[other][0]]
        awaited_by_host[target], last_moves[name], vms_by_host[target][name] = departures, index, vms[name]
        check_target(rules.resources_by_host[target], target, vms_by_host[target].values(), vms[name])


def check_schedule(instance, result, moves, rows, stored_vms):
    """Checks the dependencies of schedule.csv, the sum of its durations and the limits on the steps."""
    expected_rows = [[str(number), move[0], move[3]] for number, move in enumerate(moves, start=1)]
    check_condition([row[:3] for row in rows] == expected_rows, "schedule.csv must list the rows of migrations.csv")
    dependencies = [{int(number) - 1 for number in row[5].split()} for row in rows]
    check_dependencies(instance, moves, dependencies, stored_vms)
    affinity_groups, seconds = {vm["name"]: vm.get("affinity_group") for vm in instance["vms"]}, 0
    for step, step_rows in groupby(rows, key=lambda row: row[2]):
        step_rows = list(step_rows)
        groups = {affinity_groups[row[1]] for row in step_rows}
        is_within_limit = len(step_rows) <= result.get("max_total_parallel_moves", len(step_rows))
        is_one_group = len(groups) == 1 and None not in groups
        check_condition(is_within_limit or is_one_group, f"step {step} has {len(step_rows)} moves at once")
        seconds += max(int(row[4] or 0) for row in step_rows)
    if "estimated_seconds" in result:
        check_fields(result, {"estimated_seconds": seconds})
    is_in_time = seconds <= result.get("window_seconds", seconds) or result["outcome"] != "executable"
    check_condition(is_in_time, f"the outcome is executable, but the moves take {seconds} s, above window_seconds")


def check_sizes(instance, moves):
    """Checks that each row of migrations.csv ends with its VM's demands, and with the peak of a time series."""
    demands_by_name = {vm["name"]: vm["demands"] for vm in instance["vms"]}
    for name, _, _, _, *sizes in moves:
        peaks = defaultdict(Fraction)
        for demand, resource in zip(demands_by_name[name], instance["resources"]):
            peaks[resource["name"]] = max(peaks[resource["name"]], Fraction(demand, resource["scale"]))
        is_correct = list(map(Fraction, sizes)) == list(peaks.values())
        check_condition(is_correct, f"migrations.csv: the sizes of VM {name!r} are wrong")


def check_host_actions(instance, result, host_rows, used_hosts, target_hosts):
    """Checks that hosts.csv gives each host one action that fits its state and its use, and returns the actions."""
    states, actions = list_host_states(instance), dict(host_rows)
    expected_hosts = states.keys() | used_hosts | target_hosts
    if instance["source"].get("cluster_count", 1) > 1:
        # Only the fleet's own file lists them.
        expected_hosts -= {host for entry in instance["source"].get("skipped_clusters", []) for host in entry["hosts"]}
    is_complete = len(actions) == len(host_rows) and expected_hosts <= actions.keys()
    check_condition(is_complete, "hosts.csv must list each host once")
    stopped_vm_hosts = {vm["host"] for vm in instance.get("unplanned_vms", []) if vm["kind"] == "stopped"}
    kept_hosts, empty_count = list_kept_hosts(instance), result["hosts"] - len(used_hosts)
    for host, action in actions.items():
        is_used, is_target = host in used_hosts or host in kept_hosts, host in target_hosts
        power_off = "power_off_after_relocation" if host in stopped_vm_hosts else "power_off"
        allowed_actions = {
            "on": ["keep"] if is_used else ["spare", power_off] + (["keep"] if empty_count else []),
            "off": ["power_on"] + ([] if is_used else ["temporary" if is_target else "off"]),
            "new": ["add"] + (["temporary"] if is_target and not is_used else []),
            "maintenance": ["maintenance"],
            "unavailable": ["unchanged"],
        }[states.get(host, "new")]
        allowed_text = " or ".join(allowed_actions)
        check_condition(action in allowed_actions, f"hosts.csv: the action of {host!r} must be {allowed_text}")
    # Version 0.1.0 had no row for a spare that does not exist.
    if "hosts_to_add" in result:
        spare_count = sum(action in STAYING_ON for action in actions.values()) - result["hosts"]
        expected_spare_count = get_policy_count(instance, "spare_hosts")
        check_condition(spare_count == expected_spare_count, f"hosts.csv has {spare_count} spare hosts")
        check_fields(result, {"hosts_to_add": Counter(actions.values())["add"]})
    has_allowed_hosts = any(vm.get("allowed_hosts") or vm.get("placement_hosts") for vm in instance["vms"])
    can_add_hosts = not (instance.get("hosts") or instance.get("host_types") or has_allowed_hosts)
    if result.get("outcome") == "executable" and not can_add_hosts:
        missing_hosts = sorted(host for host in actions if host not in states)
        check_condition(not missing_hosts, f"the outcome is executable, but the hosts {missing_hosts} do not exist")
    return actions


def list_groups(vm):
    """Returns the groups of a VM, each with its kind."""
    groups = [("anti_affinity", group) for group in vm.get("anti_affinity_groups", [])]
    groups += [("spread", group) for group in vm.get("spread_groups", [])]
    return groups + ([("affinity", vm["affinity_group"])] if vm.get("affinity_group") is not None else [])


class GroupMembers:
    """The hosts, or for a spread group the domains, in which the placed members of each group end."""

    def __init__(self, instance: dict, host_by_name: dict) -> None:
        self.rules, self.locations_by_group, self.violations = HostRules(instance), defaultdict(set), set()
        for vm in instance["vms"]:
            for group in list_groups(vm):
                old = self.get_location(group, vm.get("current_host"))
                new = self.get_location(group, host_by_name[vm["name"]])
                self.locations_by_group[group].add(new)
                if new != old:
                    self.violations.add((group, old if group[0] == "affinity" else new))

    def get_location(self, group: tuple, host):
        return self.rules.get_domain(host) if group[0] == "spread" else host

    def is_displaced(self, vm: dict) -> bool:
        """The moves take a VM of its affinity group away, or bring one of an anti-affinity or spread group."""
        return any((group, self.get_location(group, vm["host"])) in self.violations for group in list_groups(vm))


def check_stopped_rows(instance: dict, host_by_name: dict, stopped_rows: list) -> None:
    """Checks that a placed VM is relocated exactly if it has a to_host, and any other only if it must leave."""
    members, stored_ids = GroupMembers(instance, host_by_name), set(map(id, list_stored_vms(instance)))
    for (name, _, host, action, target), vm, is_emptied in stopped_rows:
        if id(vm) in stored_ids:
            must_leave = not vm.get("pinned") and (is_emptied or members.is_displaced(vm))
            is_correct = not target and must_leave == (action == "relocate")
        else:
            is_correct = bool(target) == (action == "relocate")
        check_condition(is_correct, f"unplanned.csv: the action or the to_host of {name!r} is wrong")


def check_storage(instance, actions, host_by_name, peak_loads, stopped_rows, result):
    """Checks the rows of stopped VMs, each with its VM and whether its host is emptied, in a run up to 0.8.0."""
    rules, used_hosts = HostRules(instance), set(host_by_name.values())
    members = GroupMembers(instance, host_by_name)
    locations_by_group, get_location = members.locations_by_group, members.get_location
    real_resources = rules.resources_by_host
    residuals = {host: list(map(compute_usable_quantity, real_resources[host])) for host in used_hosts}
    # Up to release 0.3.0, no spare was a target.
    keeps_empty_hosts = result["hosts"] > len(used_hosts)
    spare_actions = STAYING_ON if instance["source"].get("relocates_to_spares") or keeps_empty_hosts else ()
    spares = {host for host, action in actions.items() if action in spare_actions} - used_hosts
    spare_residuals = {host: list(map(compute_usable_quantity, real_resources[host])) for host in spares}
    targets, eviction_targets, storage_errors = used_hosts | spares, set(), []
    initial_residuals = {host: list(map(compute_limit_quantity, real_resources[host])) for host in targets}

    def subtract_demands(table, host, demands):
        if host in table:
            table[host] = [left - demand for demand, left in zip(demands, table[host])]

    def list_tables(entry, host, may_arrive_late=False):
        """The files give a relocation no earliest time, so it must also fit before the first move."""
        if host == entry[0][2]:
            return [residuals]
        return [residuals, spare_residuals] + ([] if may_arrive_late else [initial_residuals])

    def has_storage(entry, host, may_arrive_late=False):
        tables, demands = list_tables(entry, host, may_arrive_late), entry[1]["demands"]
        return all(demand <= max(0, left) for table in tables for demand, left in zip(demands, table.get(host, [])))

    def allows_host(vm, host):
        groups = [group for group in list_groups(vm) if locations_by_group[group]]
        is_barred = vm.get("pinned") or rules.find_violated_rule(rules.list_needs(vm), host)
        return not is_barred and all(
            (get_location(group, host) in locations_by_group[group]) == (group[0] == "affinity") for group in groups
        )

    def add_vm(entry, host):
        message = f"unplanned.csv: host {host!r} has no storage left for {entry[0][0]!r}"
        check_condition((host == entry[0][2] or host in targets) and has_storage(entry, host, True), message)
        if not has_storage(entry, host):
            storage_errors.append(message)
        for table in list_tables(entry, host):
            subtract_demands(table, host, entry[1]["demands"])
        message = f"unplanned.csv: host {host!r} violates a rule or a group of {entry[0][0]!r}"
        check_condition(entry[0][3] == "stay" or allows_host(entry[1], host), message)
        for group in list_groups(entry[1]) if host in targets else []:
            locations_by_group[group].add(get_location(group, host))

    for vm in instance["vms"]:
        demands = compute_exact_loads(instance["resources"], [vm])
        subtract_demands(residuals, host_by_name[vm["name"]], demands)
        subtract_demands(initial_residuals, vm.get("current_host"), demands)
    for row, vm, is_emptied in stopped_rows:
        subtract_demands(initial_residuals, row[2], vm["demands"])
        is_violated = row[3] == "stay" and not is_emptied and members.is_displaced(vm)
        check_condition(not is_violated, f"unplanned.csv: the moves violate a group of {row[0]!r} if it stays")
    for host, loads in peak_loads.items():
        pairs = zip(real_resources[host], loads)
        peak_residual = [compute_limit_quantity(entry) - load for entry, load in pairs]
        residuals[host] = list(map(min, peak_residual, residuals.get(host, peak_residual)))
    for entry in stopped_rows:
        if entry[0][3] == "stay":
            add_vm(entry, entry[0][2])
            subtract_demands(spare_residuals, entry[0][2], entry[1]["demands"])
    relocations = [entry for entry in stopped_rows if entry[0][3] == "relocate"]
    for entry in relocations:
        (name, _, host, _, _), vm, is_emptied = entry
        must_leave = is_emptied or members.is_displaced(vm) or (host in residuals and not has_storage(entry, host))
        check_condition(must_leave, f"unplanned.csv relocates {name!r}, but its host has storage for it")
    for index, entry in enumerate(relocations):
        row, vm, is_emptied = entry
        if not is_emptied and has_storage(entry, row[2]):
            # Only its groups displace it, so it keeps its storage and may leave as late as from an emptied host.
            for table in (residuals, spare_residuals):
                subtract_demands(table, row[2], vm["demands"])
            relocations[index] = row, vm, True
    eviction_targets.update(row[4] for row, _, may_leave_late in relocations if not may_leave_late)
    for entry in sorted(relocations, key=lambda entry: not entry[0][4]):
        name, _, _, _, target = entry[0]
        if target:
            add_vm(entry, target)
        else:
            others = targets - {entry[0][2]}
            is_full = not any(has_storage(entry, host) and allows_host(entry[1], host) for host in others)
            check_condition(is_full, f"unplanned.csv: {name!r} has no to_host, but a host has storage for it")
    outcome = result.get("outcome")
    # Releases up to 0.5.0 chose targets that the moves free, which does no harm in a plan that is not executed.
    if outcome in EXECUTED_OUTCOMES:
        check_condition(not storage_errors, "; ".join(storage_errors))
        check_condition(
            not eviction_targets or (outcome == "relocation_required" and "" not in eviction_targets),
            f"unplanned.csv: a VM that must leave before the first move contradicts the outcome {outcome}",
        )


def check_unplanned_vms(directory, instance, result, actions, host_by_name, peak_loads):
    """Checks the action and the target of each unplanned VM by the rules of docs/hosts.md.

    For an executed plan up to 0.8.0, returns the row of each stopped VM with that VM, since the moves omit them.
    """
    vms, rows, stopped_rows = instance["unplanned_vms"], read_rows(directory / "unplanned.csv"), []
    is_complete = [row[:3] for row in rows] == [[vm["name"], vm["kind"], vm["host"]] for vm in vms]
    check_condition(is_complete, "unplanned.csv must list each unplanned VM once")
    for vm, row in zip(vms, rows):
        name, kind, host, action, target = row
        is_emptied = actions[host] in ("power_off", "power_off_after_relocation", "maintenance")
        must_leave = is_emptied and not vm.get("pinned")
        expected = "stay" if not must_leave else "stop" if kind in ("agent", "finished") else "relocate"
        may_have_target = (kind, action) == ("stopped", "relocate")
        check_condition(
            action == expected or may_have_target, f"unplanned.csv: the action of {name!r} must be {expected}"
        )
        check_condition(may_have_target or not target, f"unplanned.csv: to_host of {name!r} must be empty")
        check_condition(target != host, f"unplanned.csv: to_host of {name!r} is its own host")
        if kind == "stopped":
            stopped_rows.append((row, vm, is_emptied))
    is_placed = instance["format_version"] == STOPPED_VMS_VERSION
    is_executed = result.get("outcome") in EXECUTED_OUTCOMES
    if is_placed:
        check_stopped_rows(instance, host_by_name, stopped_rows)
    else:
        check_storage(instance, actions, host_by_name, peak_loads, stopped_rows, result)
    for (name, _, _, action, target), _, is_emptied in stopped_rows if is_executed else []:
        lacks_target = action == "relocate" and not target and (is_placed or is_emptied)
        check_condition(not lacks_target, f"unplanned.csv: {name!r} must leave, but has no to_host")
    relocation_count = sum(row[3] == "relocate" for row in rows)
    check_fields(result, {"vms_to_relocate": relocation_count})
    print(f"Of the {len(rows)} unplanned VMs, {relocation_count} must be relocated.")
    return [(row, vm) for row, vm, _ in stopped_rows if is_executed and not is_placed]


def check_plan(directory, instance, result, rows, restart_loads):
    """Checks migrations.csv, hosts.csv, unplanned.csv and their fields of result.json."""
    has_unplanned_claims = (directory / "unplanned.csv").exists() or "vms_to_relocate" in result
    check_condition(
        has_unplanned_claims == ("unplanned_vms" in instance), "unplanned.csv must exist exactly with unplanned VMs"
    )
    if not (instance.get("hosts") or has_unplanned_claims or any(vm.get("current_host") for vm in instance["vms"])):
        claims = [name for name in ("migrations.csv", "hosts.csv") if (directory / name).exists()]
        claims += ["migrations in result.json"] if "migrations" in result else []
        check_condition(not claims, f"the input has no current hosts, but there is {' and '.join(claims)}")
        return
    moves, host_by_name = read_rows(directory / "migrations.csv"), dict(rows)
    check_fields(result, {"migrations": len(moves)})
    is_ordered = "migration_steps" in result
    headroom_move_count, peak_loads = replay_moves(instance, result, moves, host_by_name) if is_ordered else (0, {})
    host_rows = read_rows(directory / "hosts.csv")
    active_hosts = {*host_by_name.values(), *restart_loads}
    actions = check_host_actions(instance, result, host_rows, active_hosts, {move[2] for move in moves})
    stopped_rows = []
    if "unplanned_vms" in instance:
        for host, loads in restart_loads.items():
            peak_loads[host] = list(map(max, loads, peak_loads.get(host, loads)))
        stopped_rows = check_unplanned_vms(directory, instance, result, actions, host_by_name, peak_loads)
    move_count = len(moves) + sum(bool(row[4]) for row, _ in stopped_rows)
    is_allowed = result.get("outcome") not in EXECUTED_OUTCOMES or move_count <= result.get("max_moves", move_count)
    check_condition(is_allowed, f"the moves and relocations ({move_count}) exceed max_moves")
    if "result_id" in result:
        relocates_first = result["outcome"] == "relocation_required"
        stored_vms = [(row[4] if relocates_first and row[4] else row[2], vm) for row, vm in stopped_rows]
        check_schedule(instance, result, moves, read_rows(directory / "schedule.csv"), stored_vms)
    if not is_ordered:
        print("Not checked: the moves, which version 0.1.0 did not order.")
        return
    moved_count, bound = len({move[0] for move in moves}), result["migrations_lower_bound"]
    check_fields(result, {
        "headroom_moves": headroom_move_count,
        "moved_vms": moved_count,
        "migration_steps": len({move[3] for move in moves}),
        "temporary_hosts": Counter(actions.values())["temporary"],
    })
    check_condition(bound <= moved_count, f"result.json: migrations_lower_bound ({bound}) exceeds the moved VMs")
    if "absorbed_failures" in result:
        check_sizes(instance, moves)
    print(f"The {len(moves)} moves can be made in order, and {headroom_move_count} of them use headroom.")
    if bound > 0:
        print(f"Not checked: the lower bound of {bound} moves. `roundpack verify --full` proves it.")


def check_largest_size(instance):
    """Checks that no host exceeds the instance's resources, on which the bounds that ignore the host types rest."""
    resources_by_host = list_real_resources(instance)
    for host in list_open_hosts(instance) if instance["format_version"] != ONE_SIZE_VERSION else []:
        for resource, largest in zip(resources_by_host[host], instance["resources"]):
            is_covered = compute_capacity(resource) <= compute_capacity(largest)
            check_condition(is_covered, f"host {host!r} has more usable {resource['name']} than the instance")


def check_volume_bound(instance, certificate):
    resource = instance["resources"][certificate["dimension"]]
    total, capacity = sum(vm["demands"][certificate["dimension"]] for vm in instance["vms"]), compute_capacity(resource)
    argument = f"{get_label(resource)} totals {total}, and a host holds {capacity}"
    bound = certificate["bound"]
    check_condition(bound <= 1 or total > (bound - 1) * capacity, f"bound {bound} does not follow: {argument}")
    return f"At least {bound} hosts are needed: {argument}."


def check_conflict_bound(instance, certificate):
    sizes = Counter(group for vm in instance["vms"] for group in vm["anti_affinity_groups"])
    pinned_host_count = len({vm["current_host"] for vm in instance["vms"] if vm.get("pinned")})
    arguments = [(size, f"anti-affinity group {group!r} has {size} VMs") for group, size in sizes.most_common(1)]
    for group, size in count_spread_members(instance).most_common(1):
        arguments.append((size, f"spread group {group!r} has {size} VMs"))
    count, argument = max(arguments + [(pinned_host_count, f"{pinned_host_count} hosts have pinned VMs")])
    check_condition(certificate["bound"] <= count, f"bound {certificate['bound']} does not follow: {argument}")
    return f"At least {certificate['bound']} hosts are needed: {argument}."


def check_price_bound(instance, certificate, rows):
    def compute_dual_value(items):
        penalty = sum(cut["penalty"] * (len(items.intersection(cut["items"])) // 2) for cut in certificate["cuts"])
        return sum(certificate["item_prices"][item] for item in items) - penalty

    bound, total = certificate["bound"], compute_dual_value(set(instance["vm_items"]))
    values = certificate["item_prices"] + [cut["penalty"] for cut in certificate["cuts"]]
    check_condition(min(values) >= 0, f"a price or penalty ({min(values)}) is negative")
    check_condition(bound >= 2 and total >= 1, f"bound ({bound}) must be at least 2 and the total ({total}) positive")
    threshold = (total - 1) // (bound - 1)
    host_by_name, items_by_host = dict(rows), defaultdict(set)
    for vm, item in zip(instance["vms"], instance["vm_items"]):
        if vm["name"] in host_by_name:
            items_by_host[host_by_name[vm["name"]]].add(item)
    for host, items in items_by_host.items():
        dual_value = compute_dual_value(items)
        check_condition(dual_value <= threshold, f"host {host!r} has the dual value {dual_value}, above {threshold}")
    return (
        f"At least {bound} hosts are needed if no feasible pattern has a dual value above {threshold}, "
        f"since that of all VMs is {total}.\n"
        "Not checked: patterns that the placement does not use. `roundpack verify --full` searches them all."
    )


def is_free(vm: dict) -> bool:
    rule_names = ("pinned", "required_labels", "allowed_hosts", "min_capacities")
    return "kind" in vm and not (any(vm["demands"]) or list_groups(vm) or any(map(vm.get, rule_names)))


def list_item_vms(instance):
    """Returns the VMs of each item, after checking that an affinity group or pins tie them to one host."""
    vms_by_item = [[] for _ in instance["items"]]
    for vm, item in zip(instance["vms"], instance["vm_items"]):
        vms_by_item[item].append(vm)
    for item, vms in enumerate(vms_by_item):
        pinned_vms = [vm for vm in vms if vm.get("pinned")]
        groups = {vm.get("affinity_group") for vm in pinned_vms or vms[:1]} - {None}
        is_tied = len(vms) == 1 or all(vm.get("pinned") or vm.get("affinity_group") in groups for vm in vms)
        is_tied &= len({vm["current_host"] for vm in pinned_vms}) <= 1
        # Stopped VMs of one host without demands and rules lose nothing by moving together.
        is_tied |= len({vm.get("current_host") for vm in vms}) == 1 and all(map(is_free, vms))
        check_condition(is_tied, f"no rule ties the VMs of item {item} to one host")
    return vms_by_item


class HostTypes:
    """The host types of docs/design/host-types.md. Capacities and counts come from the hosts that each names."""

    def __init__(self, instance: dict) -> None:
        self.instance, self.rules, self.vms_by_item = instance, HostRules(instance), list_item_vms(instance)
        self.costs = HostCosts(instance)
        self.demands = [list(map(sum, zip(*(vm["demands"] for vm in vms)))) for vms in self.vms_by_item]
        open_hosts, named_hosts = list_open_hosts(instance), [each["hosts"] for each in instance.get("host_types", [])]
        is_partition = not named_hosts or sorted(host for hosts in named_hosts for host in hosts) == sorted(open_hosts)
        check_condition(is_partition, "host_types must name each host that accepts VMs once")
        # None stands for an added host.
        self.hosts_by_type = [[None, *([] if named_hosts else open_hosts)], *named_hosts]
        self.type_by_host = {host: index for index, hosts in enumerate(self.hosts_by_type) for host in hosts}
        divisors = [reduce(math.gcd, column) or 1 for column in zip(*self.demands)]
        self.capacities = []
        for hosts in self.hosts_by_type:
            sizes = (map(compute_capacity, self.rules.resources_by_host[host]) for host in hosts)
            self.capacities.append([max(each) // divisor * divisor for each, divisor in zip(zip(*sizes), divisors)])
        pinned_hosts = {vm["current_host"] for vm in instance["vms"] if vm.get("pinned")}
        self.required_hosts = list_kept_hosts(instance) | pinned_hosts
        types_by_needs = {}
        self.types_by_item = []
        for vms in self.vms_by_item:
            pinned_host = next((vm["current_host"] for vm in vms if vm.get("pinned")), None)
            needs = pinned_host, frozenset(map(self.rules.list_needs, vms))
            if needs not in types_by_needs:
                types_by_needs[needs] = self.find_accepting_types(*needs)
            self.types_by_item.append(types_by_needs[needs])

    def find_accepting_types(self, pinned_host, needs: frozenset) -> frozenset:
        allowed_hosts = next((names for _, names, _ in needs if names), self.type_by_host.keys())
        hosts = [None, *(self.type_by_host.keys() & allowed_hosts if pinned_host is None else [pinned_host])]
        is_accepted = {host: not any(self.rules.find_violated_rule(each, host) for each in needs) for host in hosts}
        return frozenset(self.type_by_host[host] for host in hosts if is_accepted[host])

    def derive_cut(self, cut: dict, earlier_cuts: list) -> tuple[int, list[int]]:
        """Returns the total of a cut, and its threshold for each type."""
        host_types = range(len(self.capacities))
        factors = cut.get("multipliers") or cut.get("weights") or cut.get("item_prices") or []
        check_condition(min(factors, default=0) >= 0, f"a {cut['kind']} cut has a negative factor")
        if cut["kind"] == "min_host_count":
            return get_min_host_count(self.instance), [1] * len(host_types)
        if cut["kind"] == "sum":
            terms = [earlier_cuts[index] for index in cut["cuts"]]
            thresholds = [weigh_values(factors, [term[1][index] for term in terms]) for index in host_types]
            return weigh_values(factors, [total for total, _ in terms]), thresholds
        if cut["kind"] == "prices":
            total, items = sum(factors), [item for item, price in enumerate(factors) if price > 0]
            claimed = {index: claim["threshold"] for claim in cut["claims"] for index in claim["host_types"]}
            return total, [claimed[index] if index in claimed else total * self.admits_any(index, items)
                           for index in host_types]
        items = [item for item, entry in enumerate(self.instance["items"])
                 if not cut["restrictions"] or entry.get("restriction", 0) in cut["restrictions"]]
        if cut["kind"] == "volume":
            total = sum(weigh_values(factors, self.demands[item]) for item in items)
            thresholds = [weigh_values(factors, capacities) for capacities in self.capacities]
        else:
            items = [item for item in items if cut["group"] in self.instance["items"][item]["conflict_groups"]]
            self.check_conflict(items)
            total, thresholds = len(items), [1] * len(host_types)
        accepting_types = frozenset().union(*{self.types_by_item[item] for item in items})
        return total, [threshold * (index in accepting_types) for index, threshold in enumerate(thresholds)]

    def admits_any(self, host_type: int, items: list[int]) -> bool:
        return any(host_type in self.types_by_item[item]
                   and all(demand <= limit for demand, limit in zip(self.demands[item], self.capacities[host_type]))
                   for item in items)

    def check_conflict(self, items: list[int]) -> None:
        """Checks that `items` share an anti-affinity or spread group, or are pinned to different hosts."""
        members = [self.vms_by_item[item] for item in items]
        groups = ({group for vm in vms for group in list_groups(vm) if group[0] != "affinity"} for vms in members)
        sizes = Counter(group for item_groups in groups for group in item_groups)
        pinned_hosts = {vm["current_host"] for vms in members for vm in vms if vm.get("pinned")}
        check_condition(max([len(pinned_hosts), *sizes.values()]) == len(items), f"no rule separates the items {items}")


class RuleRelaxation:
    """Checks the further hosts and the virtual items of docs/design/rule-search.md against the named hosts and VMs."""

    def __init__(self, instance: dict) -> None:
        self.instance, self.types, self.open_hosts = instance, HostTypes(instance), list_open_hosts(instance)
        self.tolerates_failure = get_policy_count(instance, "tolerate_failures") > 0
        self.pinned_hosts = [next((vm["current_host"] for vm in vms if vm.get("pinned")), None)
                             for vms in self.types.vms_by_item]
        self.stopped_items = {item for item, vms in enumerate(self.types.vms_by_item) if is_inactive(vms)}
        self.unpinned_items = [item for item, host in enumerate(self.pinned_hosts)
                               if host is None and item not in self.stopped_items]
        divisors = [reduce(math.gcd, column) for column in zip(*self.types.demands)]

        def list_loads(host, compute_quantity):
            """Every load is a multiple of the divisor."""
            return [divisor and max(0, compute_quantity(resource)) * resource["scale"] // divisor * divisor
                    for resource, divisor in zip(self.types.rules.resources_by_host[host], divisors)]

        hosts = [None, *self.open_hosts]
        self.capacities = {host: list_loads(host, compute_usable_quantity) for host in hosts}
        self.limits = {host: list_loads(host, compute_limit_quantity) for host in hosts}
        self.headrooms = [max(self.limits[host][dimension] - self.capacities[host][dimension] for host in hosts)
                          for dimension in range(len(divisors))]

    def count_restart_hosts(self, accepting_types: frozenset) -> int:
        """Returns the hosts of these types that must be on, so that the largest one may fail."""
        items = [item for item, types in enumerate(self.types.types_by_item)
                 if types <= accepting_types and item not in self.stopped_items]
        hosts = [host for host in self.open_hosts if self.types.type_by_host[host] in accepting_types]
        max_count = 2 if any(self.pinned_hosts[item] is None for item in items) else 0
        for dimension, added_limit in enumerate(self.limits[None]):
            demands = Counter()
            for item in items:
                demands[self.pinned_hosts[item]] += self.types.demands[item][dimension]
            deficit = demands.pop(None, 0) + sum(demands.values()) - max(demands.values(), default=0)
            limits, count, failed_limit = sorted(self.limits[host][dimension] for host in hosts), 0, 0
            while deficit > 0:
                limit, count = limits.pop() if limits else added_limit, count + 1
                deficit, failed_limit = deficit - min(limit, failed_limit), max(limit, failed_limit)
            max_count = max(max_count, count)
        return max_count if self.tolerates_failure else 0

    def count_group_hosts(self) -> int:
        """The restart of a member of an anti-affinity group needs a host without a running member."""
        members = [(group, host is None) for vms, host in zip(self.types.vms_by_item, self.pinned_hosts)
                   for vm in vms for group in vm["anti_affinity_groups"]]
        restarting_groups = {group for group, restarts in members if restarts and self.tolerates_failure}
        restarting_groups -= {group for item in self.stopped_items for vm in self.types.vms_by_item[item]
                              for group in vm["anti_affinity_groups"]}
        sizes = Counter(group for group, _ in members) + Counter(restarting_groups)
        return max([0, *sizes.values(), *count_spread_members(self.instance).values()])

    def is_standby(self, entry: dict, marker_count: int, restart_count: int) -> bool:
        """Without headroom, a restart empties a host, which an unpinned host of the item's size may replace."""
        pinned_hosts, has_types = set(self.pinned_hosts) - {None}, "host_types" in self.instance
        required_hosts = self.types.required_hosts if has_types else pinned_hosts
        return (
            not (any(self.headrooms) or entry["restriction"] or len(set(self.types.costs.cost_by_host.values())) > 1)
            and len(required_hosts) + marker_count < restart_count
            # The stopped items of that host stay beside the item.
            and not any(self.instance["items"][item].get("restriction") for item in self.stopped_items)
            and not any(demand and (has_types or reserved) for item in self.stopped_items
                        for demand, reserved in zip(self.types.demands[item], entry["demands"]))
            and any(all(map(operator.le, entry["demands"], self.capacities[host]))
                    for host in (self.open_hosts - pinned_hosts if has_types else [None]))
        )

    def is_reservation(self, entry: dict, item: int) -> bool:
        """The restart host of `item` has room for all of it but the headroom."""
        triples = zip(entry["demands"], self.types.demands[item], self.headrooms)
        return all(0 <= reserved <= max(0, demand - headroom) for reserved, demand, headroom in triples)

    def check_relaxation(self, relaxation: dict) -> dict:
        """Returns an instance without failure rules that has a VM for each virtual item."""
        instance, entries = self.instance, relaxation["virtual_items"]
        restart_count = self.count_restart_hosts(frozenset(range(len(self.types.capacities))))
        min_count = max(get_min_host_count(instance), len(self.types.required_hosts), restart_count)
        is_needed = relaxation["min_host_count"] <= max(min_count, self.count_group_hosts())
        check_condition(is_needed, f"no failure rule needs {relaxation['min_host_count']} hosts")
        items_by_restriction = defaultdict(list)
        for item in self.unpinned_items:
            items_by_restriction[instance["items"][item].get("restriction", 0)].append(item)
        markers = Counter((entry["restriction"], *entry["conflict_groups"]) for entry in entries
                          if entry["conflict_groups"] and not any(entry["demands"]))
        for (restriction, *_), count in markers.items():
            max_count = self.count_restart_hosts(self.types.types_by_item[items_by_restriction[restriction][0]])
            check_condition(count <= max_count, f"restriction {restriction} does not need {count} hosts")
        sized_entries = [entry for entry in entries if any(entry["demands"])]
        keeps_spread_groups = relaxation["keeps_spread_groups"]
        ignores_spread = not keeps_spread_groups or max(count_spread_members(instance).values(), default=0) < 2
        vms = [vm if keeps_spread_groups else dict(vm, spread_groups=[]) for vm in instance["vms"]]
        for index, entry in enumerate(entries):
            items = items_by_restriction[entry["restriction"]]
            if entry in sized_entries:
                is_standby = ignores_spread and self.is_standby(entry, sum(markers.values()), restart_count)
                if is_standby:
                    vms = [dict(vm, anti_affinity_groups=[]) if item in self.stopped_items else vm
                           for vm, item in zip(vms, instance["vm_items"])] + vms[len(instance["vm_items"]):]
                items = [] if is_standby else [item for item in items if self.is_reservation(entry, item)]
                is_single = self.tolerates_failure and len(sized_entries) == 1 and not entry["conflict_groups"]
                check_condition(is_single and (is_standby or items), f"no restart leaves room for {entry['demands']}")
            # A virtual item may use the hosts of its real one, and a marker conflicts only with those of its kind.
            needs = [self.types.rules.list_needs(vm) for item in items[:1] for vm in self.types.vms_by_item[item]]
            groups = [("marker", entry["restriction"], *entry["conflict_groups"])] if entry["conflict_groups"] else []
            vms.append({"name": index, "demands": entry["demands"], "anti_affinity_groups": groups,
                        "needs": combine_needs(needs)})
        item_count = len(instance["items"])
        return dict(instance, vms=vms, items=instance["items"] + entries, rule_host_count=relaxation["min_host_count"],
                    vm_items=instance["vm_items"] + list(range(item_count, item_count + len(entries))))


def combine_needs(needs: list[tuple]) -> tuple:
    """Returns the needs of VMs that share a host."""
    allowed_sets = [allowed_hosts for _, allowed_hosts, _ in needs if allowed_hosts]
    return (
        frozenset().union(*(labels for labels, _, _ in needs)),
        reduce(operator.and_, allowed_sets) if allowed_sets else frozenset(),
        tuple(capacity for _, _, min_capacities in needs for capacity in min_capacities),
    )


def get_min_host_count(instance: dict) -> int:
    """Includes the hosts that a checked RuleRelaxation keeps on."""
    return max(get_policy_count(instance, "min_hosts"), instance["rule_host_count"])


def weigh_values(weights, values):
    return sum(weight * value for weight, value in zip(weights, values))


def compute_max_sum(thresholds, costs, classes, ranges, max_objective):
    """Returns the greatest sum of thresholds of fractional counts within `ranges` and `max_objective`, or -1."""
    ranking = sorted(range(len(costs)), key=lambda index: -Fraction(thresholds[index], costs[index]))
    counts, class_counts = [ranges[index][0] for index in range(len(costs))], Counter()
    for name, count in zip(classes, counts):
        class_counts[name] += count
    for index in ranking:
        name = classes[index]
        added_count = min(ranges[index][1] - counts[index], max(0, ranges[name][0] - class_counts[name]))
        counts[index], class_counts[name] = counts[index] + added_count, class_counts[name] + added_count
    free_cost, max_sum = max_objective - weigh_values(costs, counts), weigh_values(thresholds, counts)
    if free_cost < 0 or any(not ranges[name][0] <= count <= ranges[name][1] for name, count in class_counts.items()):
        return -1
    for index in ranking:
        name = classes[index]
        free_count = min(ranges[index][1] - counts[index], ranges[name][1] - class_counts[name])
        added_cost = min(free_cost, costs[index] * free_count)
        class_counts[name], free_cost = class_counts[name] + free_count, free_cost - added_cost
        max_sum += Fraction(thresholds[index] * added_cost, costs[index])
    return max_sum


def check_host_counts(types, cuts, steps, max_objective):
    """Checks that no counts of the host types with a cost of at most `max_objective` satisfy all cuts."""
    existing_types = types.hosts_by_type[1:]
    costs = [int(min(map(types.costs.get_cost, hosts)) / types.costs.unit) for hosts in types.hosts_by_type]
    # A node has a range for each type, by its index, and for each cost class, by its name.
    classes = ["added", *(f"cost {cost}" for cost in costs[1:])]
    root = {0: (0, max(0, max_objective - weigh_values(costs[1:], map(len, existing_types))) // costs[0])}
    for index, hosts in enumerate(existing_types, 1):
        root[index] = len(types.required_hosts.intersection(hosts)), len(hosts)
    for index, name in enumerate(classes):
        root[name] = 0, root.get(name, (0, 0))[1] + root[index][1]
    open_nodes = [root]
    for step in steps:
        check_condition(open_nodes, "the steps continue after their last leaf")
        ranges = open_nodes.pop()
        if "cut" not in step:
            key, count = step["host_type"] if "host_type" in step else classes[step["cost_class"]], step["count"]
            check_condition(ranges[key][0] <= count < ranges[key][1], f"{step} is out of range")
            open_nodes += [ranges | {key: (count + 1, ranges[key][1])}, ranges | {key: (ranges[key][0], count)}]
        elif compute_max_sum([0] * len(costs), costs, classes, ranges, max_objective) >= 0:
            total, thresholds = cuts[step["cut"]]
            is_violated = compute_max_sum(thresholds, costs, classes, ranges, max_objective) < total
            check_condition(is_violated, f"bound {max_objective + 1} does not follow from cut {step['cut']}")
    check_condition(not open_nodes, "the steps end with an open node")


def check_host_type_bound(instance, certificate, rows):
    types, bound, cuts = HostTypes(instance), certificate["bound"], []
    if bound <= max(get_min_host_count(instance), len(types.required_hosts)):
        return f"{types.costs.describe_bound(bound)}: the rules keep that many on."
    host_by_name, items_by_host = dict(rows), defaultdict(set)
    for vm, item in zip(instance["vms"], instance["vm_items"]):
        if vm["name"] in host_by_name:
            items_by_host[host_by_name[vm["name"]]].add(item)
    for cut in certificate["host_cuts"]:
        cuts.append(types.derive_cut(cut, cuts))
        for host, items in items_by_host.items() if cut["kind"] == "prices" else []:
            value = sum(cut["item_prices"][item] for item in items)
            threshold = cuts[-1][1][types.type_by_host.get(host, 0)]
            check_condition(value <= threshold, f"host {host!r} has the dual value {value}, above {threshold}")
    check_host_counts(types, cuts, certificate["steps"], bound - 1)
    if not any(cut.get("claims") for cut in certificate["host_cuts"]):
        hosts = "cheaper" if types.costs.is_minimized else "fewer"
        return f"{types.costs.describe_bound(bound)}: no {hosts} hosts have room for the VMs that they accept."
    return (
        f"{types.costs.describe_bound(bound)} if no feasible pattern has a dual value above its host type's "
        "threshold.\n"
        "Not checked: patterns that the placement does not use. `roundpack verify --full` searches them all."
    )


def check_cost(directory, instance, result, costs: HostCosts, active_hosts: set) -> int:
    """Checks the cost of the hosts that hosts.csv keeps on, without the spares, and returns the gap."""
    on_hosts = [host for host, action in read_rows(directory / "hosts.csv") if action in ("keep", "power_on", "add")]
    cost = sum(map(costs.get_cost, on_hosts[:result["hosts"]])) - costs.offset
    check_condition(result["cost"] == cost, f"result.json: cost is not that of the hosts ({float(cost)})")
    check_condition(result["cost_lower_bound"] <= cost, "result.json: cost_lower_bound exceeds cost")
    required_hosts = list_kept_hosts(instance) | active_hosts
    check_condition(required_hosts <= set(on_hosts[:result["hosts"]]), "the cost omits a host that must be on")
    return (cost - result["cost_lower_bound"]) * costs.scale


def check_result(result, host_count, gap, is_complete=True, has_one_unit=True):
    status = "optimal" if is_complete and not gap and "proven_lower_bound" not in result else "feasible"
    check_fields(result, {"hosts": host_count, "gap": gap if has_one_unit else None, "status": status})
    bound = result["lower_bound"]
    check_condition(bound <= host_count, f"result.json: lower_bound ({bound}) exceeds hosts ({host_count})")


def has_unused_room(instance):
    """Returns whether a release up to 0.7.0 planned hosts as the smallest one, for which alone its bounds hold."""
    if instance["format_version"] != ONE_SIZE_VERSION:
        return False
    resources, unplanned_vms = instance["resources"], instance.get("unplanned_vms", [])
    free_reserves = {host: [resource.get("agent_demand", 0) for resource in resources]
                     for host, state in list_host_states(instance).items() if state == "on"}
    for vm in unplanned_vms:
        if vm["kind"] == "agent" and vm["host"] in free_reserves:
            pairs = zip(free_reserves[vm["host"]], vm["demands"])
            free_reserves[vm["host"]] = [left - demand for left, demand in pairs]
    sizes = [pair for host in instance.get("hosts", []) for pair in zip(host.get("capacities", []), resources)]
    return (
        any(capacity > resource["host_capacity"] for capacity, resource in sizes)
        or any(max(reserves) > 0 for reserves in free_reserves.values())
        or any(vm["kind"] == "immovable" and any(vm["demands"]) for vm in unplanned_vms)
    )


def compute_any_size_bound(instance):
    """Returns the hosts that a total demand or a group needs, if every host is the largest and has no agents."""
    sizes = Counter(group for vm in instance["vms"] for group in vm["anti_affinity_groups"])
    bounds = [1, *sizes.values(), len({vm["current_host"] for vm in instance["vms"] if vm.get("pinned")})]
    totals = compute_exact_loads(instance["resources"], instance["vms"])
    for total, resources in zip(totals, zip(*list_real_resources(instance).values())):
        capacity = max(compute_usable_quantity(dict(resource, agent_demand=0)) for resource in resources)
        bounds.append(math.ceil(total / capacity))
    return max(bounds)


def check_caveat(result, is_required):
    check_condition("bound_caveat" in result or not is_required, "result.json lacks bound_caveat, but the hosts differ")
    if "bound_caveat" in result:
        print("The hosts differ, so the bounds hold only for the smallest usable capacity.")


def check_run(directory):
    instance, result = read_json(directory / "instance.json"), read_json(directory / "result.json")
    check_condition(instance["format_version"] in (1, 2, 3), "instance.json: format_version must be from 1 to 3")
    instance["rule_host_count"] = 0
    resolve_host_sets(instance)
    rows, certificate = read_rows(directory / "placement.csv"), read_json(directory / "root-prices.json")
    if instance["format_version"] == STOPPED_VMS_VERSION:
        rows += add_stopped_vms(directory, instance)
    check_placement(instance, rows)
    restart_loads = check_restarts(directory, instance, result, rows)
    active_hosts = {*dict(rows).values(), *restart_loads}
    host_count, costs = count_hosts(instance, active_hosts), HostCosts(instance)
    gap = host_count - result["lower_bound"]
    if costs.is_minimized:
        gap = check_cost(directory, instance, result, costs, active_hosts)
        print(f"Not checked: the bound of {result['lower_bound']} on the number of hosts. `roundpack verify` does.")
    check_result(result, host_count, gap)
    check_largest_size(instance)
    print(f"The placement of {len(rows)} VMs on {host_count} hosts is feasible.")
    check_plan(directory, instance, result, rows, restart_loads)
    check_caveat(result, has_unused_room(instance) and result["lower_bound"] > compute_any_size_bound(instance))
    if result.get("proof_check") == "failed":
        check_condition("proven_lower_bound" in result, "result.json records a failed proof check")
        print("Not checked: the bound that has replaced the refuted one. `roundpack verify` does.")
        return
    if result.get("proof_check") == "owed":
        print("The proof check of the bound is owed, so the result proves no optimum.")
    if instance["source"].get("rounded_resources"):
        print("The next bound is for demands that were rounded up. `roundpack verify` checks that for the exact ones.")
    is_rounded_relaxation = "relaxation" in certificate and instance["source"].get("rounded_resources")
    if "relaxation" in certificate and not is_rounded_relaxation:
        instance = RuleRelaxation(instance).check_relaxation(certificate["relaxation"])
        print("The next bound also counts the hosts and the room that the failure rules are shown to need.")
    if is_rounded_relaxation:
        print(f"Not checked: the bound {certificate['bound']} for the failure rules. `roundpack verify --full` does.")
    elif certificate["argument"] == "volume":
        print(check_volume_bound(instance, certificate))
    elif certificate["argument"] == "conflict_group":
        print(check_conflict_bound(instance, certificate))
    elif certificate["argument"] == "host_types":
        print(check_host_type_bound(instance, certificate, rows))
    elif certificate["argument"] == "pool":
        print(f"Not checked: the pattern pool behind the bound {certificate['bound']}. `roundpack verify --full` does.")
    else:
        print(check_price_bound(instance, certificate, rows))
    bound = result["cost_lower_bound" if costs.is_minimized else "lower_bound"]
    if bound > certificate["bound"] * costs.unit - costs.offset:
        print(f"Not checked: the branching that raises the bound to {float(bound):.15g}.")


def check_fleet(directory):
    """Checks the run of each cluster, that they share no host, and that the fleet's files join theirs."""
    index = read_json(directory / "clusters.json")
    clusters = {entry["name"]: directory / entry["directory"] for entry in index["clusters"]}
    skipped_clusters = index.get("skipped_clusters", [])
    refused_names = [entry["name"] for entry in skipped_clusters if "error" in entry]
    input_hashes = set()
    for name, run_directory in clusters.items():
        source = read_json(run_directory / "instance.json")["source"]
        check_condition(source["cluster"] == name, f"{run_directory} is not the run of cluster {name!r}")
        is_listed = source["cluster_count"] == len(clusters) + len(refused_names)
        is_listed &= source.get("skipped_clusters", []) == skipped_clusters
        check_condition(is_listed, "clusters.json must list every cluster once")
        input_hashes.add(source["sha256"])
        print(f"Cluster {name!r}:")
        check_run(run_directory)
    check_condition(len(input_hashes) == 1, "the clusters' runs have different inputs")
    for file_name in ("placement.csv", "migrations.csv", "hosts.csv", "unplanned.csv", "restarts.csv"):
        expected = {name: read_rows(path / file_name) for name, path in clusters.items()
                    if (path / file_name).exists()}
        if file_name == "hosts.csv" and expected:
            expected |= {entry["name"]: [[host, "unchanged"] for host in entry["hosts"]] for entry in skipped_clusters}
        actual = {name: [] for name in expected}
        for row in read_rows(directory / file_name) if expected or (directory / file_name).exists() else []:
            actual.setdefault(row[-1], []).append([cell for cell in row[:-1] if cell or file_name != "migrations.csv"])
        check_condition(actual == expected, f"{file_name} differs from the clusters' own files")
    cluster_by_host = {}
    for _, host, name in read_rows(directory / "placement.csv"):
        check_condition(cluster_by_host.setdefault(host, name) == name, f"host {host!r} is in two clusters")
    bound = sum(read_json(path / "result.json")["lower_bound"] for path in clusters.values())
    result = read_json(directory / "result.json")
    check_condition(result["lower_bound"] == bound, f"result.json: lower_bound is not the clusters' sum ({bound})")
    host_count = sum(read_json(path / "result.json")["hosts"] for path in clusters.values())
    results = [read_json(path / "result.json") for path in clusters.values()]
    for name in ("cost", "cost_lower_bound"):
        total = sum(each[name] for each in results) if all(name in each for each in results) else None
        check_condition(result.get(name) == total, f"result.json: {name} is not the clusters' sum")
    has_one_unit = len({"cost" in each for each in results}) == 1
    is_complete = not refused_names and all(each["status"] == "optimal" for each in results)
    check_result(result, host_count, sum(each["gap"] for each in results), is_complete, has_one_unit)
    check_caveat(result, any("bound_caveat" in read_json(path / "result.json") for path in clusters.values()))
    for name in refused_names:
        print(f"Cluster {name!r} was refused, and has no plan.")
    print(f"The {len(clusters)} clusters share no host. In all: {host_count} hosts, bound {bound}.")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    try:
        (check_fleet if Path(sys.argv[1], "clusters.json").exists() else check_run)(Path(sys.argv[1]))
    except (OSError, ValueError, LookupError, TypeError) as error:
        sys.exit(f"error: {error}")
