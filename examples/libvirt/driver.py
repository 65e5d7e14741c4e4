#!/usr/bin/env python3
"""Roundpack's command driver for libvirt hosts with shared storage. See docs/apply.md.

It needs Python 3.10 and virsh, and passes no name to a shell. It reads the file that ROUNDPACK_LIBVIRT_CONFIG names, or
else config.json beside this program. Start from config.example.json. The keys are:

hosts            For each name its uri, and the commands power_off and power_on as lists of arguments. The optional
                 commands disable and enable tell your provisioning to avoid the host, since libvirt has no such state.
state_directory  Where this program records each host's size, and whether it is disabled or off.
migrate_options  Further options of virsh migrate --live.
virsh            The path of virsh, if it is not on PATH.

A domain is pinned if a migration would leave a part of it behind: snapshots, checkpoints or a managed save image. A
stopped domain moves only as a definition. It is therefore also pinned by a TPM, UEFI variables or a device of its host,
and by a disk or a backing image that is neither a network disk nor in a pool of the SHARED_POOL_TYPES, such as netfs.
Its move fails if the target lacks one of its pools, secrets, networks or bridges.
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
from pathlib import Path, PurePosixPath
from typing import Any, Iterable, NamedTuple, Optional
from urllib.parse import quote
from xml.etree import ElementTree

QUERY_TIMEOUT_SECONDS = 60
BOOT_POLL_SECONDS = 2
# The time after its power-off command for which a host may still be shutting down.
SHUTDOWN_SECONDS = 300
POWER_ON_RETRY_SECONDS = 20
# The highest exit status that means a definite failure, and the one that this program gives for an unknown outcome.
MAX_FAILURE_STATUS = 127
TIMEOUT_STATUS = 124
UNKNOWN_OUTCOME_STATUS = 255
STATE_SHUT_OFF = 5
# The states and reasons of a domain that is paused for its migration, as it is on the target until the end.
MIGRATING_STATES = {(3, 2), (3, 11)}
SHARED_POOL_TYPES = "netfs,iscsi,iscsi-direct,rbd,gluster,vstorage"
POOL_SOURCE_ELEMENTS = {"host", "dir", "device", "name"}
# The elements of a definition that stand for files or devices of its host.
HOST_STATE_ELEMENTS = ("os/nvram", "os/varstore", "os[@firmware='efi']", "devices/tpm", "devices/hostdev",
                       "devices/interface[@type='hostdev']", "devices/filesystem", "devices/memory/source/path",
                       "devices/smartcard", "devices/pstore")


class DriverError(Exception):
    pass


class UnknownOutcomeError(DriverError):
    """The command may have taken effect."""


class Domain(NamedTuple):
    uuid: str
    name: str
    host: str
    cpu: int
    memory_mib: int
    is_active: bool
    is_migrating: bool
    pin_reason: Optional[str] = None


class Pool(NamedTuple):
    name: str
    # Where it is mounted, if its volumes are files.
    directory: Optional[str]
    # The canonical XML that names its server.
    source: str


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
        # stopping_file marks a power-off of unknown outcome, and off_file a confirmed one.
        self.disabled_file, self.stopping_file, self.off_file, self.size_file = (
            directory / f"{quote(name, safe='')}.{suffix}" for suffix in ("disabled", "stopping", "off", "size"))
        self.shared_pools: Optional[set[Pool]] = None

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

    def is_reachable(self) -> bool:
        try:
            self.read_size()
            return True
        except (DriverError, subprocess.TimeoutExpired):
            return False

    def list_uuids(self, *filters: str) -> set[str]:
        return set(self.run_virsh("list", "--all", "--uuid", *filters).split())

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
                      state[0] != STATE_SHUT_OFF, state in MIGRATING_STATES)

    def add_pin_reasons(self, domains: list[Domain]) -> list[Domain]:
        if not domains:
            return []
        saved_uuids = self.list_uuids("--with-managed-save")
        # A migration deletes the metadata of checkpoints, and libvirt refuses that of a domain with snapshots.
        plain_uuids = self.list_uuids("--without-snapshot", "--without-checkpoint")

        def find_pin_reason(domain: Domain) -> Optional[str]:
            if domain.uuid in saved_uuids:
                return "a managed save image"
            if domain.uuid not in plain_uuids:
                return "a snapshot or a checkpoint"
            # A live migration carries the TPM and the UEFI variables, and libvirt refuses one that would lose more.
            try:
                return None if domain.is_active else self.find_local_state(self.read_definition(domain), self)
            except DriverError as error:
                return f"a definition or a pool that cannot be read ({error})"

        reasons = {domain.uuid: find_pin_reason(domain) for domain in domains}
        # A domain that has left since its listing has a false reason.
        present_uuids = self.list_uuids() if any(reasons.values()) else set()
        return [domain._replace(pin_reason=reasons[domain.uuid]) if domain.uuid in present_uuids else domain
                for domain in domains]

    def read_definition(self, domain: Domain) -> ElementTree.Element:
        return ElementTree.fromstring(self.run_virsh("dumpxml", "--domain", domain.uuid))

    def find_local_state(self, definition: ElementTree.Element, target: "Host") -> Optional[str]:
        """Describes a part of definition that is not known to be on storage which this host shares with target."""
        for path in HOST_STATE_ELEMENTS:
            if definition.find(path) is not None:
                return f"the element {path}"
        paths = [element.text or "" for element in definition.findall("os/kernel") + definition.findall("os/initrd")]
        for disk in definition.findall("devices/disk"):
            for source in disk.iter("source"):
                path = source.get("file") or source.get("dev") or source.get("dir")
                is_empty_drive = source.attrib.keys() <= {"startupPolicy", "index"} and len(source) == 0
                if is_empty_drive or "protocol" in source.attrib:
                    continue
                if not (self.is_shared_path(path, target) if path else any(
                        pool.name == source.get("pool") for pool in self.intersect_pools(target))):
                    return f"the local disk {path or source.get('volume') or source.get('type')!r}"
                if disk.find("driver[@type='raw']") is None:
                    paths += self.list_backing_paths(["--vol", path] if path else [
                        "--pool", source.get("pool", ""), "--vol", source.get("volume", "")], target)
        return next((f"the local file {path!r}" for path in paths if not self.is_shared_path(path, target)), None)

    def list_backing_paths(self, volume_options: list[str], target: "Host") -> list[str]:
        """Returns a volume's backing images, which an inactive definition omits, up to the first local one."""
        paths: list[str] = []
        while path := ElementTree.fromstring(self.run_virsh("vol-dumpxml", *volume_options)).findtext(
                "backingStore/path"):
            if path in paths or not self.is_shared_path(path, target):
                return [*paths, path]
            paths.append(path)
            volume_options = ["--vol", path]
        return paths

    def is_shared_path(self, path: str, target: "Host") -> bool:
        return any(pool.directory and PurePosixPath(os.path.normpath(path)).is_relative_to(pool.directory)
                   for pool in self.intersect_pools(target))

    def intersect_pools(self, target: "Host") -> set[Pool]:
        return self.read_shared_pools() & target.read_shared_pools()

    def read_shared_pools(self) -> set[Pool]:
        """Returns the active pools of the SHARED_POOL_TYPES."""
        if self.shared_pools is None:
            pools = [ElementTree.fromstring(self.run_virsh("pool-dumpxml", "--pool", uuid))
                     for uuid in self.run_virsh("pool-list", "--type", SHARED_POOL_TYPES, "--uuid").split()]
            # The directory of an iSCSI pool, such as /dev/disk/by-path, also has the host's own disks.
            self.shared_pools = {
                Pool(pool.findtext("name", ""), None if pool.get("type") == "iscsi" else pool.findtext("target/path"),
                     "".join(ElementTree.canonicalize(ElementTree.tostring(element), strip_text=True)
                             for element in pool.findall("source/*") if element.tag in POOL_SOURCE_ELEMENTS))
                for pool in pools}
        return self.shared_pools

    def find_missing_secret(self, definition: ElementTree.Element) -> Optional[str]:
        """Describes a secret of a disk of definition that this host lacks."""
        keys = {secret.get("uuid") or secret.get("usage") for secret in definition.findall("devices/disk//secret")}
        missing_keys = keys - set(self.run_virsh("secret-list").split()) if keys else set()
        return next((f"the secret {key!r}" for key in missing_keys), None)

    def list_interfaces(self) -> set[str]:
        """Returns the host's bridges and other interfaces, or none if its libvirt has no driver that lists them."""
        try:
            return {line.split()[0] for line in self.run_virsh("iface-list", "--all").splitlines()[2:] if line.strip()}
        except DriverError:
            return set()

    def find_missing_network(self, definition: ElementTree.Element, source: "Host") -> Optional[str]:
        """Describes a network of definition that this host lacks. libvirt checks none before the domain starts."""
        elements = definition.findall("devices/interface/source")
        networks = {element.attrib["network"] for element in elements if "network" in element.attrib}
        if networks:
            networks -= {line.strip() for line in self.run_virsh("net-list", "--name").splitlines()}
        interfaces = {element.get("bridge") or element.get("dev") for element in elements} - {None}
        if interfaces:
            # libvirt does not list every bridge, such as one of Open vSwitch.
            interfaces &= source.list_interfaces() - self.list_interfaces()
        return next((f"the network {name!r}" for name in [*networks, *interfaces]), None)

    def read_inventory(self) -> tuple[list[Any], list[Domain]]:
        """Returns the row of hosts.csv and the domains."""
        try:
            size = self.read_size()
        except (DriverError, subprocess.TimeoutExpired):
            size = json.loads(self.size_file.read_text()) if self.size_file.exists() else ("unknown", "unknown")
            is_off = self.off_file.exists() or self.stopping_file.exists()
            return [self.name, "off" if is_off else "disconnected", *size], []
        domains = self.add_pin_reasons(self.list_domains())
        if domains:
            self.forget_power_off()
        elif self.off_file.exists():
            # It is still shutting down.
            return [self.name, "off", *size], []
        if not self.disabled_file.exists():
            return [self.name, "on", *size], domains
        # A running domain's pin would refuse the whole cluster. Its migration fails instead, with the pin_reason.
        return [self.name, "maintenance", *size], [
            domain._replace(pin_reason=None) if domain.is_active else domain for domain in domains]

    def may_be_shutting_down(self) -> bool:
        return any(file.exists() and time.time() - file.stat().st_mtime < SHUTDOWN_SECONDS
                   for file in (self.stopping_file, self.off_file))

    def forget_power_off(self) -> None:
        self.stopping_file.unlink(missing_ok=True)
        self.off_file.unlink(missing_ok=True)

    def power_on(self) -> None:
        """A host that is shutting down first still answers, and then still ignores the power_on command."""
        while self.may_be_shutting_down() and self.is_reachable():
            time.sleep(BOOT_POLL_SECONDS)
        while True:
            may_be_ignored = self.may_be_shutting_down()
            self.run_hook("power_on", is_required=True)
            retry_time = time.monotonic() + POWER_ON_RETRY_SECONDS
            while not may_be_ignored or time.monotonic() < retry_time:
                if self.is_reachable():
                    self.forget_power_off()
                    return
                time.sleep(BOOT_POLL_SECONDS)

    def power_off(self) -> None:
        if self.list_domains():
            raise DriverError(f"Host {self.name!r} has domains.")
        self.stopping_file.touch()
        try:
            self.run_hook("power_off", is_required=True)
        except UnknownOutcomeError:
            raise
        except (DriverError, OSError):
            self.stopping_file.unlink()
            raise
        self.stopping_file.replace(self.off_file)


def run_command(arguments: list[str], timeout: Optional[float]) -> str:
    result = subprocess.run(arguments, capture_output=True, encoding="utf-8", timeout=timeout,
                            env={**os.environ, "LC_ALL": "C.UTF-8"})
    if result.returncode != 0:
        # A negative status is a signal, and ssh exits with 255 if it loses its connection.
        has_failed = 0 < result.returncode <= MAX_FAILURE_STATUS and result.returncode != TIMEOUT_STATUS
        # The arguments may hold a password.
        raise (DriverError if has_failed else UnknownOutcomeError)(
            f"{arguments[0]} exited with status {result.returncode}: {result.stderr.strip()}")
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
    write_table(directory / "vms.csv", ["name", "id", "cpu", "memory (MiB)", "current_host", "state", "pinned"],
                ((domain.name, domain.uuid, domain.cpu, domain.memory_mib, domain.host,
                  "running" if domain.is_active else "stopped", "true" if domain.pin_reason else "false")
                 for domain in domains))
    write_table(directory / "running-migrations.csv", ["vm", "from_host", "to_host"], migrations)


def migrate_domain(config: dict[str, Any], vm: str, source: Host, target: Host) -> None:
    domain = next((domain for domain in source.list_domains() if vm in (domain.uuid, domain.name)), None)
    if domain is None:
        raise DriverError(f"Host {source.name!r} has no domain {vm!r}.")
    pin_reason = source.add_pin_reasons([domain])[0].pin_reason
    if not pin_reason and not domain.is_active:
        definition = source.read_definition(domain)
        pin_reason = (source.find_local_state(definition, target) or target.find_missing_secret(definition)
                      or target.find_missing_network(definition, source))
    if pin_reason:
        raise DriverError(f"Domain {vm!r} has {pin_reason}, which would not move to host {target.name!r}.")
    if domain.uuid in target.list_uuids("--with-managed-save"):
        raise DriverError(f"Host {target.name!r} has an old managed save image of domain {vm!r}.")
    has_autostart = domain.uuid in source.list_uuids("--autostart")
    arguments = ["migrate", "--domain", domain.uuid, "--desturi", target.settings["uri"]]
    if domain.uuid in source.list_uuids("--persistent"):
        arguments += ["--persistent", "--undefinesource"]
    arguments += ["--live", *config.get("migrate_options", [])] if domain.is_active else ["--offline"]

    def abort_migration(*_: Any) -> None:
        source.run_virsh("domjobabort", "--domain", domain.uuid)
        raise DriverError("The migration was aborted.")

    signal.signal(signal.SIGTERM, abort_migration)
    try:
        source.run_virsh(*arguments, timeout=None)
    finally:
        if has_autostart:
            restore_autostart(domain, source, target)


def restore_autostart(domain: Domain, source: Host, target: Host) -> None:
    """The flag is a file of the source host. A migration that ends with an error may have moved the domain too."""
    try:
        if domain.uuid not in source.list_uuids():
            target.run_virsh("autostart", "--domain", domain.uuid)
    except (DriverError, subprocess.TimeoutExpired) as error:
        raise UnknownOutcomeError(
            f"Domain {domain.name!r} may have moved to host {target.name!r} without its autostart flag: {error}")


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
        print(error, file=sys.stderr)
        sys.exit(UNKNOWN_OUTCOME_STATUS if isinstance(error, UnknownOutcomeError) else 1)


if __name__ == "__main__":
    main()
