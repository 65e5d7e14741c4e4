"""The processes of a cluster, each with a certificate of its own role."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from .network import Network

MASTER_NODES = [f"m{index}" for index in range(7)]
WORKER_NODES = ["w0", "w1", "w2"]
CLIENT_NODES = ["c0", "c1"]
PROBE_NODE = "c2"
ALL_NODES = MASTER_NODES + WORKER_NODES + CLIENT_NODES + [PROBE_NODE]
OTHER_TEAM = "other"
"""A team that submits no run."""
PORT = 7400
COMMAND_TIMEOUT_SECONDS = 150


class Cluster:
    def __init__(self, build: Path, directory: Path, master_count: int) -> None:
        self.build, self.directory = build, directory
        self.network = Network(ALL_NODES)
        self.masters = MASTER_NODES[:master_count]
        """The --cluster of every process that starts from now on."""
        self.process_by_node: dict[str, subprocess.Popen] = {}
        self._children: list[subprocess.Popen] = []

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *unused: object) -> None:
        for process in self._children:
            kill_process(process)

    def start_nodes(self) -> None:
        authority = self.get_credentials("authority")
        self.run_command("credentials", authority).check_returncode()
        role_by_name = dict.fromkeys(MASTER_NODES, "master") | dict.fromkeys(WORKER_NODES, "worker")
        for name, role in (role_by_name | {"client": "client", "admin": "admin"}).items():
            options = ["--authority", authority, "--role", role, "--name", name]
            self.run_command("credentials", "issue", *options, self.get_credentials(name)).check_returncode()
        options = ["--authority", authority, "--role", "client", "--team", OTHER_TEAM]
        self.run_command("credentials", "issue", *options, self.get_credentials(OTHER_TEAM)).check_returncode()
        for node in self.masters:
            self.start_node(node, "--create-cluster")
        for node in WORKER_NODES:
            self.start_node(node)

    def get_credentials(self, name: str) -> Path:
        return self.directory / "credentials" / name

    def get_address(self, node: str) -> str:
        return f"{self.network.ip_address_by_node[node]}:{PORT}"

    def format_masters(self) -> str:
        return ",".join(map(self.get_address, self.masters))

    def list_options(self, credentials_name: str = "client") -> list[object]:
        return ["--cluster", self.format_masters(), "--credentials", self.get_credentials(credentials_name)]

    def start_process(self, node: str, arguments: list[object], heap: str, **options: Any) -> subprocess.Popen:
        # A background shell ignores SIGINT, and a JVM that inherits that installs no handler.
        command = [*self.network.get_command_prefix(node), "env", "--default-signal=INT,HUP", *map(str, arguments)]
        variables = {"ROUNDPACK_HOME": str(self.directory / "home"), "ROUNDPACK_JAVA_OPTIONS": f"-Xmx{heap}"}
        process = subprocess.Popen(command, text=True, env=os.environ | variables, start_new_session=True, **options)
        self._children.append(process)
        return process

    def write_cluster_file(self, node: str) -> Path:
        file = self.directory / f"{node}.cluster"
        file.write_text(self.format_masters())
        return file

    def start_node(self, node: str, *options: str) -> None:
        launcher, address = self.build / "bin" / "roundpack", self.get_address(node)
        if node in MASTER_NODES:
            arguments = [launcher, "master", "--address", address, "--data", self.directory / node]
            arguments += ["--cluster-file", self.write_cluster_file(node)]
        else:
            # Workers share the machine with the masters and the clients, and must not starve them.
            arguments = ["nice", "-n", 15, launcher, "worker", "--slots", 2, "--listen", address]
            arguments += ["--cluster", self.format_masters()]
        with open(self.directory / f"{node}.log", "a") as log:
            arguments += ["--credentials", self.get_credentials(node), *options]
            self.process_by_node[node] = self.start_process(node, arguments, "1g", stdout=log, stderr=log)

    def stop_node(self, node: str) -> None:
        process = self.process_by_node.pop(node)
        process.terminate()
        process.wait(COMMAND_TIMEOUT_SECONDS)

    def kill_node(self, node: str) -> None:
        kill_process(self.process_by_node.pop(node))

    def start_command(self, *arguments: object, node: str = PROBE_NODE) -> subprocess.Popen:
        command = [self.build / "bin" / "roundpack", *arguments]
        return self.start_process(node, command, "1g", stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess:
        process = self.start_command(*arguments)
        stdout, stderr = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        return subprocess.CompletedProcess(arguments, process.returncode, stdout, stderr)

    def wait_for_health(self, timeout_seconds: float) -> dict[str, Any]:
        """Returns the first status that is healthy, or the last one before the timeout."""
        end_time = time.monotonic() + timeout_seconds
        while True:
            status = json.loads(self.run_command("cluster", "status", "--json", *self.list_options()).stdout or "{}")
            if status.get("health") == "healthy" or time.monotonic() > end_time:
                return status
            time.sleep(0.3)

    def find_leader(self, status: dict[str, Any]) -> str:
        address = next(master["address"] for master in status["masters"] if master["role"] == "leader")
        return next(node for node in self.masters if self.get_address(node) == address)


def kill_process(process: subprocess.Popen) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
