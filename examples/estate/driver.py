#!/usr/bin/env python3
"""Roundpack's command driver for a simulated platform, which starts as the example estate. See docs/tutorial.md.

The platform is the two tables in runs/platform, below the working directory. Delete that directory to start again.
"""
import csv
import fcntl
import sys
from pathlib import Path

STATE_DIRECTORY = Path("runs/platform")
TABLE_NAMES = ("vms.csv", "hosts.csv")

Row = dict[str, str]


def read_rows(table_name: str) -> list[Row]:
    """Returns the rows of the present table, or of the initial one if no action has changed it."""
    path = STATE_DIRECTORY / table_name
    with (path if path.exists() else Path(__file__).with_name(table_name)).open(newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def write_rows(path: Path, rows: list[Row]) -> None:
    temporary_path = path.with_suffix(".tmp")
    with temporary_path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
    temporary_path.replace(path)


def find_row(rows: list[Row], header: str, name: str) -> Row:
    for row in rows:
        if row[header] == name:
            return row
    sys.exit(f"No row has {name!r} in the column {header}.")


def write_inventory(directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for table_name in TABLE_NAMES:
        write_rows(directory / table_name, read_rows(table_name))
    # No migration outlives its call.
    (directory / "running-migrations.csv").write_text("vm,from_host,to_host\n")


def migrate_vm(name: str, source: str, target: str) -> None:
    vms = read_rows("vms.csv")
    vm = find_row(vms, "VM", name)
    if vm["Host"] != source:
        sys.exit(f"The VM {name!r} is on {vm['Host']!r}, not on {source!r}.")
    if find_row(read_rows("hosts.csv"), "Host", target)["State"] != "on":
        sys.exit(f"The host {target!r} is not on and enabled.")
    vm["Host"] = target
    write_rows(STATE_DIRECTORY / "vms.csv", vms)


def set_host_state(name: str, state: str) -> None:
    if state == "off" and any(vm["Host"] == name for vm in read_rows("vms.csv")):
        sys.exit(f"The host {name!r} has VMs.")
    hosts = read_rows("hosts.csv")
    find_row(hosts, "Host", name)["State"] = state
    write_rows(STATE_DIRECTORY / "hosts.csv", hosts)


def perform_action(arguments: list[str]) -> None:
    match arguments:
        case ["inventory", directory]:
            write_inventory(Path(directory))
        case ["migrate", vm, source, target]:
            migrate_vm(vm, source, target)
        case ["disable" | "power-on", host]:
            # A host boots as it was powered off, which is disabled.
            set_host_state(host, "maintenance")
        case ["enable", host]:
            set_host_state(host, "on")
        case ["power-off", host]:
            set_host_state(host, "off")
        case _:
            sys.exit("Expected: inventory DIR, migrate VM FROM_HOST TO_HOST, or one of disable, enable, power-off"
                     " and power-on with a HOST.")


def main() -> None:
    STATE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    # apply runs several actions at once.
    with (STATE_DIRECTORY / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        perform_action(sys.argv[1:])


if __name__ == "__main__":
    main()
