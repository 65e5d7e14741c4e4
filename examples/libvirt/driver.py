#!/usr/bin/env python3
"""Roundpack's command driver for libvirt hosts with shared storage. See docs/apply.md.

It needs Python 3.10 and virsh, and passes no name to a shell. It reads the file that ROUNDPACK_LIBVIRT_CONFIG names, or
else config.json beside this program. Start from config.example.json. The keys are:

hosts            For each name its uri, and the commands power_off and power_on as lists of arguments. The optional
                 commands disable and enable tell your provisioning to avoid the host, since libvirt has no such state.
state_directory  Where this program records each host's size, and whether it is disabled or off.
migrate_options  Further options of virsh migrate --live.
virsh            The path of virsh, if it is not on PATH.
"""
import csv
import json
import os
import signal
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterable, NamedTuple, Optional
from urllib.parse import quote

QUERY_TIMEOUT_SECONDS = 60
BOOT_POLL_SECONDS = 2
STATE_SHUT_OFF = 5
# The state and the reason of a domain that is paused for its migration, as it is on the target until the end.
STATE_MIGRATING = (3, 2)


class DriverError(Exception):
    pass


class Domain(NamedTuple):
    uuid: str
    name: str
    host: str
    cpu: int
    memory_mib: int
    is_active: bool
    is_migrating: bool


class Host:
    """One libvirt daemon. libvirt has no disabled or off state, so files in the state directory record both."""

    def __init__(self, name: str, config: dict[str, Any]) -> None:
        if name not in config["hosts"]:
            raise DriverError(f"The configuration has no host {name!r}.")
        self.name = name
        self.settings = config["hosts"][name]
        self.virsh = config.get("virsh", "virsh")
        directory = Path(config["state_directory"])
        directory.mkdir(parents=True, exist_ok=True)
        self.disabled_file, self.off_file, self.size_file = (
            directory / f"{quote(name, safe='')}.{suffix}" for suffix in ("disabled", "off", "size"))

    def run_virsh(self, *arguments: str, timeout: Optional[float] = QUERY_TIMEOUT_SECONDS) -> str:
        return run_command([self.virsh, "--connect", self.settings["uri"], *arguments], timeout)

    def run_hook(self, key: str, is_required: bool) -> None:
        if key in self.settings:
            run_command(self.settings[key], None)
        elif is_required:
            raise DriverError(f"The configuration has no {key} command for host {self.name!r}.")

    def read_size(self) -> tuple[int, int]:
        """Returns the CPUs and the MiB of memory, and stores them for the nights in which the host is off."""
        fields = dict(line.split(":", 1) for line in self.run_virsh("nodeinfo").splitlines() if line)
        size = int(fields["CPU(s)"]), int(fields["Memory size"].split()[0]) // 1024
        temporary_file = self.size_file.with_suffix(f".{os.getpid()}.tmp")
        temporary_file.write_text(json.dumps(size))
        temporary_file.replace(self.size_file)
        return size

    def list_domains(self) -> list[Domain]:
        """Raises a DriverError unless two listings agree, so that no domain is omitted because it has just arrived."""
        for _ in range(5):
            lines = self.run_virsh("list", "--all", "--uuid", "--name").splitlines()
            uuids = {line.partition(" ")[2]: line.partition(" ")[0] for line in lines if line}
            statistics: dict[str, dict[str, str]] = {}
            for line in self.run_virsh("domstats", "--state", "--vcpu", "--balloon", "--nowait").splitlines():
                if line.startswith("Domain: '"):
                    fields = statistics[line.removeprefix("Domain: '")[:-1]] = {}
                elif line:
                    key, _, value = line.strip().partition("=")
                    fields[key] = value
            if uuids.keys() == statistics.keys():
                return [self.create_domain(uuids[name], name, fields) for name, fields in statistics.items()]
        raise DriverError(f"The domains of host {self.name!r} keep changing.")

    def create_domain(self, uuid: str, name: str, fields: dict[str, str]) -> Domain:
        state = int(fields["state.state"]), int(fields["state.reason"])
        return Domain(uuid, name, self.name, int(fields["vcpu.current"]), -(-int(fields["balloon.maximum"]) // 1024),
                      state[0] != STATE_SHUT_OFF, state == STATE_MIGRATING)

    def read_inventory(self) -> tuple[list[Any], list[Domain]]:
        """Returns the row of hosts.csv and the domains."""
        try:
            size = self.read_size()
        except (DriverError, subprocess.TimeoutExpired):
            size = json.loads(self.size_file.read_text()) if self.size_file.exists() else ("unknown", "unknown")
            return [self.name, "off" if self.off_file.exists() else "disconnected", *size], []
        domains = self.list_domains()
        if self.off_file.exists() and not domains:
            # It is still shutting down.
            return [self.name, "off", *size], []
        return [self.name, "maintenance" if self.disabled_file.exists() else "on", *size], domains

    def power_on(self) -> None:
        self.run_hook("power_on", is_required=True)
        while True:
            try:
                self.read_size()
                break
            except (DriverError, subprocess.TimeoutExpired):
                time.sleep(BOOT_POLL_SECONDS)
        self.off_file.unlink(missing_ok=True)

    def power_off(self) -> None:
        if self.list_domains():
            raise DriverError(f"Host {self.name!r} has domains.")
        self.run_hook("power_off", is_required=True)
        self.off_file.touch()


def run_command(arguments: list[str], timeout: Optional[float]) -> str:
    result = subprocess.run(arguments, capture_output=True, encoding="utf-8", timeout=timeout,
                            env={**os.environ, "LC_ALL": "C.UTF-8"})
    if result.returncode != 0:
        # The arguments may hold a password.
        raise DriverError(f"{arguments[0]} exited with status {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def write_table(path: Path, header: list[str], rows: Iterable[Iterable[Any]]) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        csv.writer(file).writerows([header, *rows])


def write_inventory(config: dict[str, Any], directory: Path) -> None:
    with ThreadPoolExecutor(32) as executor:
        results = list(executor.map(lambda name: Host(name, config).read_inventory(), config["hosts"]))
    copies_by_uuid = defaultdict(list)
    for _, host_domains in results:
        for domain in host_domains:
            copies_by_uuid[domain.uuid].append(domain)
    domains, migrations = [], []
    for copies in copies_by_uuid.values():
        active = sorted((domain for domain in copies if domain.is_active), key=lambda domain: domain.is_migrating)
        domains += active[:1] or copies
        migrations += [(other.uuid, active[0].host, other.host) for other in active[1:]]
    directory.mkdir(parents=True, exist_ok=True)
    write_table(directory / "hosts.csv", ["name", "state", "cpu", "memory (MiB)"], (row for row, _ in results))
    write_table(directory / "vms.csv", ["name", "id", "cpu", "memory (MiB)", "current_host", "state"],
                ((domain.name, domain.uuid, domain.cpu, domain.memory_mib, domain.host,
                  "running" if domain.is_active else "stopped") for domain in domains))
    write_table(directory / "running-migrations.csv", ["vm", "from_host", "to_host"], migrations)


def migrate_domain(config: dict[str, Any], vm: str, source: Host, target: Host) -> None:
    domain = next((domain for domain in source.list_domains() if vm in (domain.uuid, domain.name)), None)
    if domain is None:
        raise DriverError(f"Host {source.name!r} has no domain {vm!r}.")
    arguments = ["migrate", "--domain", domain.uuid, "--desturi", target.settings["uri"]]
    if domain.uuid in source.run_virsh("list", "--all", "--persistent", "--uuid").split():
        arguments += ["--persistent", "--undefinesource"]
    arguments += ["--live", *config.get("migrate_options", [])] if domain.is_active else ["--offline"]

    def abort_migration(*_: Any) -> None:
        source.run_virsh("domjobabort", "--domain", domain.uuid)
        raise DriverError("The migration was aborted.")

    signal.signal(signal.SIGTERM, abort_migration)
    source.run_virsh(*arguments, timeout=None)


def perform_action(config: dict[str, Any], arguments: list[str]) -> None:
    match arguments:
        case ["inventory", directory]:
            write_inventory(config, Path(directory))
        case ["migrate", vm, source, target]:
            migrate_domain(config, vm, Host(source, config), Host(target, config))
        case ["disable", name]:
            host = Host(name, config)
            host.run_hook("disable", is_required=False)
            host.disabled_file.touch()
        case ["enable", name]:
            host = Host(name, config)
            host.run_hook("enable", is_required=False)
            host.disabled_file.unlink(missing_ok=True)
        case ["power-off", name]:
            Host(name, config).power_off()
        case ["power-on", name]:
            Host(name, config).power_on()
        case _:
            raise DriverError("Expected: inventory DIR, migrate VM FROM_HOST TO_HOST, or one of disable, enable,"
                              " power-off and power-on with a HOST.")


def main() -> None:
    config_path = Path(os.environ.get("ROUNDPACK_LIBVIRT_CONFIG", Path(__file__).with_name("config.json")))
    try:
        perform_action(json.loads(config_path.read_text(encoding="utf-8")), sys.argv[1:])
    except (DriverError, OSError, subprocess.TimeoutExpired) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
