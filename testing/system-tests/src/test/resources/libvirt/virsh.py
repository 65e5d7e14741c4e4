#!/usr/bin/env python3
"""A fake virsh. A host's URI is its directory, which has a directory for each domain and an XML file for each pool.

A domain's directory has domain.xml, and an empty file for each of its flags: active, autostart, managed-save, snapshot
and checkpoint. As in libvirt 9.0, a migration carries only the definition and the activity.
"""
import shutil
import sys
from pathlib import Path


def matches_filter(domain: Path, option: str) -> bool:
    if option.startswith("--without-"):
        return not (domain / option.removeprefix("--without-")).exists()
    if option.startswith("--with-") or option == "--autostart":
        return (domain / option.removeprefix("--").removeprefix("with-")).exists()
    return True


def run_command(host: Path, command: str, arguments: list[str]) -> None:
    def get_option(name: str) -> str:
        return arguments[arguments.index(name) + 1]

    domains = sorted(path for path in host.iterdir() if path.is_dir())
    match command:
        case "nodeinfo":
            print("CPU(s): 16\nMemory size: 67108864 KiB")
        case "list":
            for domain in domains:
                if all(matches_filter(domain, option) for option in arguments):
                    print(*(domain.name for option in ("--uuid", "--name") if option in arguments))
        case "domstats":
            for domain in domains:
                print(f"Domain: '{domain.name}'\nstate.state={1 if (domain / 'active').exists() else 5}\n"
                      "state.reason=0\nballoon.maximum=1048576\nvcpu.current=1")
        case "dumpxml":
            print((host / get_option("--domain") / "domain.xml").read_text())
        case "pool-list":
            print(*(pool.stem for pool in host.glob("*.xml")
                    if any(f"type='{kind}'" in pool.read_text() for kind in get_option("--type").split(","))))
        case "pool-dumpxml":
            print((host / f"{get_option('--pool')}.xml").read_text())
        case "vol-dumpxml":
            backing_path = {"/nfs/clone": "/nfs/template", "/nfs/template": "/images/base"}.get(get_option("--vol"), "")
            print(f"<volume><backingStore><path>{backing_path}</path></backingStore></volume>")
        case "secret-list":
            print("ceph-key")
        case "net-list":
            print("default\nlab" if host.name == "kvm1" else "default")
        case "iface-list":
            print(" Name State\n-----\n br0 active", " br1 active" if host.name == "kvm1" else "", sep="\n")
        case "autostart":
            (host / get_option("--domain") / "autostart").touch()
        case "migrate":
            moved_domain = Path(get_option("--desturi")) / get_option("--domain")
            shutil.move(host / get_option("--domain"), moved_domain)
            for flag in ("autostart", "managed-save", "checkpoint"):
                (moved_domain / flag).unlink(missing_ok=True)
        case _:
            sys.exit(f"Unknown command {command!r}.")


run_command(Path(sys.argv[2]), sys.argv[3], sys.argv[4:])
