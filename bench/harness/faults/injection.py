"""Injects single faults, and waits for the recovery from them."""

import contextlib
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator

from .clients import Clients
from .cluster import ALL_NODES, CLIENT_NODES, WORKER_NODES, Cluster
from .history import HistoryWriter

WEIGHT_BY_KIND = {
    "kill_master": 4,
    "restart_master": 3,
    "stop_master": 1,
    "pause_master": 3,
    "power_master": 2,
    "partition_master": 4,
    "link_master": 3,
    "empty_disk": 3,
    "old_disk": 4,
    "kill_worker": 2,
    "pause_worker": 1,
    "partition_worker": 1,
    "partition_client": 0.5,
    "kill_client": 0.2,
}
DURATIONS_SECONDS = (0.3, 1.5, 4, 7, 12, 16)
STARTUP_SECONDS = 4
"""A restarted master counts as faulty for this long, which covers the start of its JVM."""
RECOVERY_TIMEOUT_SECONDS = 75


class RecoveryError(Exception):
    """The cluster has not become healthy. The history has the event."""


class FaultInjector:
    """`inject_fault` is thread-safe."""

    def __init__(self, cluster: Cluster, clients: Clients, history: HistoryWriter, max_faulty_count: int) -> None:
        self._cluster, self._clients, self._history = cluster, clients, history
        self._max_faulty_count = max_faulty_count
        self._faulty_masters: list[str] = []
        self._condition = threading.Condition()
        self._lock_by_node = {node: threading.Lock() for node in ALL_NODES}
        self._disk_permits = threading.Semaphore(0)
        self.leader = cluster.masters[0]
        """As of the last recovery."""

    def wait_for_recovery(self) -> None:
        """Also restarts the nodes that have exited by themselves, and allows the loss of further disks."""
        for node in list(self._cluster.process_by_node):
            self._restart_crashed_node(node)
        start_time = time.time()
        status = self._cluster.wait_for_health(RECOVERY_TIMEOUT_SECONDS)
        if status.get("health") != "healthy":
            self._history.record_event("no_recovery", start_time, status=status)
            raise RecoveryError(status)
        self._history.record_event("recovery", start_time)
        self.leader = self._cluster.find_leader(status)
        self._disk_permits = threading.Semaphore((len(self._cluster.masters) - 1) // 2)

    def inject_fault(self, generator: random.Random, masters: list[str], loses_disks: bool = True) -> None:
        """Returns when a random fault has ended. If it hits a master, that is one of `masters`."""
        kind = generator.choices(list(WEIGHT_BY_KIND), list(WEIGHT_BY_KIND.values()))[0]
        duration_seconds = 0 if kind == "restart_master" else generator.choice(DURATIONS_SECONDS)
        if kind.endswith(("worker", "client")):
            node = generator.choice(WORKER_NODES if kind.endswith("worker") else CLIENT_NODES)
        else:
            node = self.leader if generator.random() < 0.4 else generator.choice(masters)
        keeps_process = kind.startswith(("partition", "link", "pause"))
        with self._reserve_master(node, 0 if keeps_process else STARTUP_SECONDS):
            if kind.startswith(("partition", "link")):
                self._cut_links(generator, kind, node, masters, duration_seconds)
                return
            with self._lock_by_node[node]:
                self._restart_crashed_node(node)
                start_time = time.time()
                if kind == "kill_client":
                    self._clients.restart_api_process(node)
                elif kind.startswith("pause"):
                    self._cluster.process_by_node[node].send_signal(signal.SIGSTOP)
                    time.sleep(duration_seconds)
                    self._cluster.process_by_node[node].send_signal(signal.SIGCONT)
                else:
                    if kind.endswith("disk") and not (loses_disks and self._reserve_disk(kind, node)):
                        kind = "kill_master"
                    self._restart_node(generator, kind, node, duration_seconds)
                self._history.record_event("fault", start_time, kind=kind, node=node)

    @contextlib.contextmanager
    def _reserve_master(self, node: str, release_delay_seconds: float) -> Iterator[None]:
        if node in WORKER_NODES + CLIENT_NODES:
            yield
            return
        with self._condition:
            self._condition.wait_for(lambda: len({*self._faulty_masters, node}) <= self._max_faulty_count)
            self._faulty_masters.append(node)
        yield
        threading.Timer(release_delay_seconds, self._release_master, [node]).start()

    def _release_master(self, node: str) -> None:
        with self._condition:
            self._faulty_masters.remove(node)
            self._condition.notify_all()

    def _reserve_disk(self, kind: str, node: str) -> bool:
        has_source = kind == "empty_disk" or (self._cluster.directory / f"{node}.backup").exists()
        return has_source and self._disk_permits.acquire(blocking=False)

    def _cut_links(self, generator: random.Random, kind: str, node: str, masters: list[str], seconds: float) -> None:
        others = [other for other in ALL_NODES if other != node]
        other_masters = [other for other in masters if other != node]
        if kind == "link_master":
            others = [generator.choice(other_masters)]
        elif kind == "partition_master" and generator.random() < 0.5:
            others = other_masters
        direction, start_time = generator.choice(["in", "out", "both"]), time.time()
        links = [(other, node) for other in others if direction != "out"]
        links += [(node, other) for other in others if direction != "in"]
        with self._cluster.network.drop_packets(links):
            time.sleep(seconds)
        self._history.record_event("fault", start_time, kind=kind, node=node, direction=direction, others=others)

    def _restart_node(self, generator: random.Random, kind: str, node: str, down_seconds: float) -> None:
        # A machine without power does not close its connections.
        others = [other for other in ALL_NODES if other != node and kind == "power_master"]
        with self._cluster.network.drop_packets([link for other in others for link in ((other, node), (node, other))]):
            if kind == "stop_master":
                self._cluster.stop_node(node)
            else:
                self._cluster.kill_node(node)
            data, backup = self._cluster.directory / node, self._cluster.directory / f"{node}.backup"
            if kind.endswith("disk"):
                shutil.rmtree(data, ignore_errors=True)
                if kind == "old_disk":
                    shutil.copytree(backup, data)
            elif data.exists() and (not backup.exists() or generator.random() < 0.25):
                shutil.rmtree(backup, ignore_errors=True)
                shutil.copytree(data, backup)
            time.sleep(down_seconds)
        self._cluster.start_node(node)

    def _restart_crashed_node(self, node: str) -> None:
        process = self._cluster.process_by_node.get(node)
        if process and process.poll() is not None:
            self._history.record_event("crash", time.time(), node=node, exit=process.returncode)
            self._cluster.start_node(node)
