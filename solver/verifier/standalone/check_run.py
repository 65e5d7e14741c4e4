#!/usr/bin/env python3
"""Checks a Roundpack output directory: the placement, the order of its moves, and the arithmetic of the root bound.

usage: check_run.py DIRECTORY

It needs only Python's standard library and shares no code with Roundpack. docs/verification.md specifies the files.
"""

import csv
import json
import math
import re
import sys
from collections import Counter, defaultdict
from fractions import Fraction
from itertools import groupby
from pathlib import Path


def check_condition(condition, message):
    if not condition:
        raise ValueError(message)


def read_json(path):
    return json.loads(path.read_text(encoding="utf-8"), parse_float=Fraction)


def read_rows(path):
    """Returns the rows below the header, without the apostrophes that keep spreadsheets from evaluating them."""
    with path.open(encoding="utf-8", newline="") as file:
        return [[re.sub(r"(?<![^;\t\r\n])'", "", cell) for cell in row] for row in csv.reader(file)][1:]


def compute_usable_quantity(resource):
    usable_fraction = resource["overcommit"] * (1 - resource["headroom"])
    return (resource["host_capacity"] - resource.get("reserved", 0)) * usable_fraction - resource.get("agent_demand", 0)


def compute_limit_quantity(resource):
    """Returns the load that a host may have while VMs move."""
    return resource["host_capacity"] * resource["overcommit"] - resource.get("agent_demand", 0)


def compute_capacity(resource):
    return math.floor(compute_usable_quantity(resource) * resource["scale"])


def compute_exact_loads(resources, vms):
    """Returns the total demands of `vms` in the resources' units, without rounding."""
    if all("exact_demands" in vm for vm in vms):
        return [sum(vm["exact_demands"][dimension] for vm in vms) for dimension in range(len(resources))]
    totals = map(sum, zip(*(vm["demands"] for vm in vms)))
    return [Fraction(total, resource["scale"]) for total, resource in zip(totals, resources)]


def check_fields(result, expected_fields):
    for field, expected in expected_fields.items():
        check_condition(result[field] == expected, f"result.json: {field} is {result[field]}, expected {expected}")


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


def list_real_resources(instance):
    """Returns the resources of each host at its real size, after checking that the planned size fits it."""
    resources, closed_hosts = instance["resources"], list_closed_hosts(instance)
    resources_by_host = defaultdict(lambda: resources)
    for host in instance.get("hosts", []):
        pairs = list(zip(resources, host.get("capacities", [])))
        is_large_enough = all(capacity >= resource["host_capacity"] for resource, capacity in pairs)
        check_condition(is_large_enough, f"host {host['name']!r} is smaller than the planned size")
        if pairs:
            resources_by_host[host["name"]] = [dict(resource, host_capacity=capacity) for resource, capacity in pairs]
    agent_demands = Counter()
    for vm in instance.get("unplanned_vms", []):
        if vm["kind"] == "agent" and vm["host"] not in closed_hosts:
            agent_demands.update({(vm["host"], dimension): demand for dimension, demand in enumerate(vm["demands"])})
    for (host, dimension), demand in agent_demands.items():
        is_reserved = demand <= resources[dimension].get("agent_demand", 0)
        check_condition(is_reserved, f"the agents of host {host!r} need more than agent_demand")
    return resources_by_host


def check_placement(instance, rows):
    """Checks every capacity, group, pin and host state, and returns the host count."""
    names = sorted(vm["name"] for vm in instance["vms"])
    check_condition(sorted(name for name, _ in rows) == names, "placement.csv must list each VM exactly once")
    host_by_name, host_by_group, vms_by_host = dict(rows), {}, defaultdict(list)
    for vm in instance["vms"]:
        host, group = host_by_name[vm["name"]], vm.get("affinity_group")
        vms_by_host[host].append(vm)
        if group is not None:
            check_condition(host_by_group.setdefault(group, host) == host, f"affinity group {group!r} is split")
        if vm.get("pinned"):
            check_condition(host == vm["current_host"], f"pinned VM {vm['name']!r} is on host {host!r}")
    for host in list_closed_hosts(instance):
        check_condition(host not in vms_by_host, f"host {host!r} is in maintenance or unavailable")
    for host, vms in vms_by_host.items():
        exact_loads = compute_exact_loads(instance["resources"], vms)
        for dimension, resource in enumerate(instance["resources"]):
            load, capacity = sum(vm["demands"][dimension] for vm in vms), compute_capacity(resource)
            check_condition(load <= capacity, f"host {host!r} is overloaded: {resource['name']} {load} > {capacity}")
            message = f"host {host!r} is overloaded: the exact demands for {resource['name']} exceed its capacity"
            check_condition(exact_loads[dimension] <= compute_usable_quantity(resource), message)
        for group, count in Counter(group for vm in vms for group in vm["anti_affinity_groups"]).items():
            check_condition(count == 1, f"host {host!r} holds {count} VMs of anti-affinity group {group!r}")
    return len(vms_by_host)


def check_target(resources, host, vms, arriving_vm):
    """Checks a host that holds `vms`, which include `arriving_vm`, and returns whether it is in its headroom."""
    move, uses_headroom = f"the move of {arriving_vm['name']!r} to {host!r}", False
    exact_loads = compute_exact_loads(resources, vms)
    for dimension, resource in enumerate(resources):
        load = sum(vm["demands"][dimension] for vm in vms)
        limit = compute_limit_quantity(resource) * resource["scale"]
        check_condition(load <= limit, f"{move} exceeds capacity x overcommit: {resource['name']} {load} > {limit}")
        message = f"{move} exceeds capacity x overcommit with the exact demands for {resource['name']}"
        check_condition(exact_loads[dimension] <= compute_limit_quantity(resource), message)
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
    closed_hosts, real_resources = list_closed_hosts(instance), list_real_resources(instance)
    for expected_step, (step, step_moves) in enumerate(groupby(moves, key=lambda move: int(move[3])), start=1):
        check_condition(step == expected_step, f"migrations.csv: step is {step}, expected {expected_step}")
        targets, moving_vms_by_host = {}, defaultdict(list)
        for name, source, target, *_ in step_moves:
            is_on_source = host_by_name.get(name) == source != target and name not in targets
            check_condition(is_on_source, f"step {step}: VM {name!r} cannot move from {source!r} to {target!r}")
            check_condition(not vms[name].get("pinned"), f"step {step}: VM {name!r} is pinned")
            check_condition(target not in closed_hosts, f"step {step}: {target!r} is in maintenance or unavailable")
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


def check_sizes(instance, moves):
    """Checks that each row of migrations.csv ends with its VM's demands."""
    demands_by_name = {vm["name"]: vm["demands"] for vm in instance["vms"]}
    for name, _, _, _, *sizes in moves:
        demands = [Fraction(size) * resource["scale"] for size, resource in zip(sizes, instance["resources"])]
        check_condition(demands == demands_by_name[name], f"migrations.csv: the sizes of VM {name!r} are wrong")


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
    for host, action in actions.items():
        is_used, is_target = host in used_hosts, host in target_hosts
        power_off = "power_off_after_relocation" if host in stopped_vm_hosts else "power_off"
        allowed_actions = {
            "on": ["keep"] if is_used else ["spare", power_off],
            "off": ["power_on"] + ([] if is_used else ["temporary" if is_target else "off"]),
            "new": ["add"] + (["temporary"] if is_target and not is_used else []),
            "maintenance": ["maintenance"],
            "unavailable": ["unchanged"],
        }[states.get(host, "new")]
        allowed_text = " or ".join(allowed_actions)
        check_condition(action in allowed_actions, f"hosts.csv: the action of {host!r} must be {allowed_text}")
    # Version 0.1.0 had no row for a spare that does not exist.
    if "hosts_to_add" in result:
        spare_count = sum(actions[host] in ("spare", "power_on", "add") for host in actions.keys() - used_hosts)
        expected_spare_count = instance["source"]["options"]["spare_hosts"]
        check_condition(spare_count == expected_spare_count, f"hosts.csv has {spare_count} spare hosts")
        check_fields(result, {"hosts_to_add": Counter(actions.values())["add"]})
    return actions


def list_groups(vm):
    """Returns the groups of a VM, each with whether its members must share a host."""
    groups = [(False, group) for group in vm.get("anti_affinity_groups", [])]
    return groups + ([(True, vm["affinity_group"])] if vm.get("affinity_group") is not None else [])


def check_storage(instance, actions, host_by_name, peak_loads, stopped_rows, outcome):
    """Checks the rows of stopped VMs, each with its VM and whether its host is emptied, against the plan."""
    hosts_by_group, violations = defaultdict(set), set()
    for vm in instance["vms"]:
        old_host, host = vm.get("current_host"), host_by_name[vm["name"]]
        for group in list_groups(vm):
            hosts_by_group[group].add(host)
            if host != old_host:
                violations.add((group, old_host if group[0] else host))
    real_resources, used_hosts = list_real_resources(instance), set(host_by_name.values())
    residuals = {host: list(map(compute_usable_quantity, real_resources[host])) for host in used_hosts}
    # Up to release 0.3.0, no spare was a target.
    spare_actions = ("spare", "power_on", "add") if instance["source"].get("relocates_to_spares") else ()
    spares = {host for host, action in actions.items() if action in spare_actions} - used_hosts
    spare_residuals = {host: list(map(compute_usable_quantity, real_resources[host])) for host in spares}
    targets, eviction_targets, storage_errors = used_hosts | spares, set(), []
    initial_residuals = {host: list(map(compute_limit_quantity, real_resources[host])) for host in targets}

    def subtract_demands(table, host, demands):
        if host in table:
            table[host] = [left - demand for demand, left in zip(demands, table[host])]

    def list_tables(entry, host, may_arrive_late=False):
        """If a VM leaves for lack of storage, all relocations precede the first move."""
        if host == entry[0][2]:
            return [residuals]
        return [residuals, spare_residuals] + ([initial_residuals] if eviction_targets and not may_arrive_late else [])

    def has_storage(entry, host, may_arrive_late=False):
        tables, demands = list_tables(entry, host, may_arrive_late), entry[1]["demands"]
        return all(demand <= max(0, left) for table in tables for demand, left in zip(demands, table.get(host, [])))

    def allows_host(vm, host):
        groups = [group for group in list_groups(vm) if hosts_by_group[group]]
        return not vm.get("pinned") and all((host in hosts_by_group[group]) == group[0] for group in groups)

    def is_displaced(vm):
        """The moves take a VM of its affinity group away, or bring one of an anti-affinity group."""
        return any((group, vm["host"]) in violations for group in list_groups(vm))

    def add_vm(entry, host):
        message = f"unplanned.csv: host {host!r} has no storage left for {entry[0][0]!r}"
        check_condition((host == entry[0][2] or host in targets) and has_storage(entry, host, True), message)
        if not has_storage(entry, host):
            storage_errors.append(message)
        for table in list_tables(entry, host):
            subtract_demands(table, host, entry[1]["demands"])
        message = f"unplanned.csv: host {host!r} violates the pin or a group of {entry[0][0]!r}"
        check_condition(entry[0][3] == "stay" or allows_host(entry[1], host), message)
        for group in list_groups(entry[1]) if host in targets else []:
            hosts_by_group[group].add(host)

    for vm in instance["vms"]:
        demands = compute_exact_loads(instance["resources"], [vm])
        subtract_demands(residuals, host_by_name[vm["name"]], demands)
        subtract_demands(initial_residuals, vm.get("current_host"), demands)
    for row, vm, is_emptied in stopped_rows:
        subtract_demands(initial_residuals, row[2], vm["demands"])
        is_violated = row[3] == "stay" and not is_emptied and is_displaced(vm)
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
        must_leave = is_emptied or is_displaced(vm) or (host in residuals and not has_storage(entry, host))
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
    # Releases up to 0.5.0 chose targets that the moves free, which does no harm in a plan that is not executed.
    if outcome in ("executable", "clusters_refused", "relocation_required"):
        check_condition(not storage_errors, "; ".join(storage_errors))
        check_condition(
            not eviction_targets or (outcome == "relocation_required" and "" not in eviction_targets),
            f"unplanned.csv: a VM that must leave before the first move contradicts the outcome {outcome}",
        )


def check_unplanned_vms(directory, instance, result, actions, host_by_name, peak_loads):
    """Checks the action and the target of each unplanned VM by the rules of docs/fleets.md."""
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
        if kind == "stopped":
            stopped_rows.append((row, vm, is_emptied))
    check_storage(instance, actions, host_by_name, peak_loads, stopped_rows, result.get("outcome"))
    relocation_count = sum(row[3] == "relocate" for row in rows)
    check_fields(result, {"vms_to_relocate": relocation_count})
    print(f"Of the {len(rows)} unplanned VMs, {relocation_count} must be relocated.")


def check_plan(directory, instance, result, rows):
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
    actions = check_host_actions(instance, result, host_rows, set(host_by_name.values()), {move[2] for move in moves})
    if "unplanned_vms" in instance:
        check_unplanned_vms(directory, instance, result, actions, host_by_name, peak_loads)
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


def check_volume_bound(instance, certificate):
    resource = instance["resources"][certificate["dimension"]]
    total, capacity = sum(vm["demands"][certificate["dimension"]] for vm in instance["vms"]), compute_capacity(resource)
    argument = f"{resource['name']} totals {total}, and a host holds {capacity}"
    bound = certificate["bound"]
    check_condition(bound <= 1 or total > (bound - 1) * capacity, f"bound {bound} does not follow: {argument}")
    return f"At least {bound} hosts are needed: {argument}."


def check_conflict_bound(instance, certificate):
    sizes = Counter(group for vm in instance["vms"] for group in vm["anti_affinity_groups"])
    pinned_host_count = len({vm["current_host"] for vm in instance["vms"] if vm.get("pinned")})
    arguments = [(size, f"anti-affinity group {group!r} has {size} VMs") for group, size in sizes.most_common(1)]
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
        items_by_host[host_by_name[vm["name"]]].add(item)
    for host, items in items_by_host.items():
        dual_value = compute_dual_value(items)
        check_condition(dual_value <= threshold, f"host {host!r} has the dual value {dual_value}, above {threshold}")
    return (
        f"At least {bound} hosts are needed if no feasible pattern has a dual value above {threshold}, "
        f"since that of all VMs is {total}.\n"
        "Not checked: patterns that the placement does not use. `roundpack verify --full` searches them all."
    )


def check_result(result, host_count, is_complete=True):
    gap = host_count - result["lower_bound"]
    status = "optimal" if is_complete and not gap else "feasible"
    check_fields(result, {"hosts": host_count, "gap": gap, "status": status})
    check_condition(gap >= 0, f"result.json: lower_bound ({result['lower_bound']}) exceeds hosts ({host_count})")


def has_unused_room(instance):
    """Returns whether some host has more room than the planned size, for which alone the bounds hold."""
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


def check_caveat(result, is_required):
    check_condition("bound_caveat" in result or not is_required, "result.json lacks bound_caveat, but the hosts differ")
    if is_required:
        print("The hosts differ, so the bounds hold only for the smallest usable capacity.")


def check_run(directory):
    instance, result = read_json(directory / "instance.json"), read_json(directory / "result.json")
    rows, certificate = read_rows(directory / "placement.csv"), read_json(directory / "root-prices.json")
    host_count = check_placement(instance, rows)
    check_result(result, host_count)
    print(f"The placement of {len(rows)} VMs on {host_count} hosts is feasible.")
    check_plan(directory, instance, result, rows)
    check_caveat(result, has_unused_room(instance))
    check_condition(result.get("proof_check") != "failed", "result.json records a failed proof check")
    if instance["source"].get("rounded_resources"):
        print("The next bound is for demands that were rounded up. `roundpack verify` checks that for the exact ones.")
    if certificate["argument"] == "volume":
        print(check_volume_bound(instance, certificate))
    elif certificate["argument"] == "conflict_group":
        print(check_conflict_bound(instance, certificate))
    elif certificate["argument"] == "pool":
        print(f"Not checked: the pattern pool behind the bound {certificate['bound']}. `roundpack verify --full` does.")
    else:
        print(check_price_bound(instance, certificate, rows))
    if result["lower_bound"] > certificate["bound"]:
        print(f"Not checked: the branching that raises the bound to {result['lower_bound']}.")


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
    for file_name in ("placement.csv", "migrations.csv", "hosts.csv", "unplanned.csv"):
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
    check_result(result, len(cluster_by_host), is_complete=not refused_names)
    check_caveat(result, any(has_unused_room(read_json(path / "instance.json")) for path in clusters.values()))
    for name in refused_names:
        print(f"Cluster {name!r} was refused, and has no plan.")
    print(f"The {len(clusters)} clusters share no host. In all: {len(cluster_by_host)} hosts, bound {bound}.")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    try:
        (check_fleet if Path(sys.argv[1], "clusters.json").exists() else check_run)(Path(sys.argv[1]))
    except (OSError, ValueError, LookupError, TypeError) as error:
        sys.exit(f"error: {error}")
