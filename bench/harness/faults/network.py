"""One network namespace for each node, joined by a bridge. No link or rule exists outside of them."""

import contextlib
import itertools
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence

NAMESPACE_VARIABLE = "ROUNDPACK_FAULTS_NAMESPACE"

Link = tuple[str, str]
"""The sender and the receiver."""


def enter_network_namespace() -> None:
    """Executes this program again in a new network namespace, unless it has done so."""
    if os.environ.get(NAMESPACE_VARIABLE) != os.readlink("/proc/self/ns/net"):
        script = f'export {NAMESPACE_VARIABLE}="$(readlink /proc/self/ns/net)"; exec "$@"'
        os.execvp("unshare", ["unshare", "--net", "sh", "-c", script, "sh", sys.executable, *sys.argv])


class Network:
    """The namespaces end with this process and the commands that run in them."""

    def __init__(self, nodes: Sequence[str]) -> None:
        enter_network_namespace()
        self.ip_address_by_node = {node: f"10.213.0.{index + 1}" for index, node in enumerate(nodes)}
        self._holder_by_node: dict[str, subprocess.Popen] = {}
        self._table_indexes = itertools.count()
        subprocess.run("ip link add name hub0 type bridge && ip link set hub0 up", shell=True, check=True)
        for node, address in self.ip_address_by_node.items():
            command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
            holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            holder.stdout.readline()
            self._holder_by_node[node] = holder
            link = f"v{node}"
            script = f"ip link add name {link} type veth peer name eth0 netns {holder.pid}"
            subprocess.run(f"{script} && ip link set {link} master hub0 up", shell=True, check=True)
            self._run_script(node, f"ip link set lo up && ip addr add {address}/24 dev eth0 && ip link set eth0 up")

    def get_command_prefix(self, node: str) -> list[str]:
        return ["nsenter", "--target", str(self._holder_by_node[node].pid), "--net"]

    @contextlib.contextmanager
    def drop_packets(self, links: Sequence[Link]) -> Iterator[None]:
        table = f"ip fault{next(self._table_indexes)}"
        receivers = {receiver for _, receiver in links}
        for node in receivers:
            senders = ", ".join(self.ip_address_by_node[sender] for sender, receiver in links if receiver == node)
            self._run_script(
                node,
                f"nft 'add table {table}; add chain {table} input {{ type filter hook input priority 0; }};"
                f" add rule {table} input ip saddr {{ {senders} }} drop'",
            )
        yield
        for node in receivers:
            self._run_script(node, f"nft delete table {table}")

    def _run_script(self, node: str, script: str) -> None:
        subprocess.run([*self.get_command_prefix(node), "sh", "-c", script], check=True)
