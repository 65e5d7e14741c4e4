"""What happens to the cluster between two healthy states."""

import random
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .cluster import MASTER_NODES, Cluster
from .history import HistoryWriter
from .injection import FaultInjector, RecoveryError

MAX_CHANGE_ATTEMPT_COUNT = 8


def inject_bursts(cluster: Cluster, injector: FaultInjector, generator: random.Random) -> Iterator[None]:
    """Yields after each burst of three to seven overlapping faults."""

    def inject_delayed_fault(seed: float, delay_seconds: float) -> None:
        time.sleep(delay_seconds)
        injector.inject_fault(random.Random(seed), cluster.masters)

    while True:
        time.sleep(generator.uniform(0, 2))
        window_seconds = generator.choice([3, 8, 15])
        delays = [generator.uniform(0, window_seconds) for _ in range(generator.randint(3, 7))]
        with ThreadPoolExecutor(len(delays)) as executor:
            list(executor.map(inject_delayed_fault, [generator.random() for _ in delays], delays))
        yield


class MemberChanges:
    """Grows one master to three and five, shrinks them again, and restarts each of five and of three."""

    def __init__(
        self,
        cluster: Cluster,
        injector: FaultInjector,
        history: HistoryWriter,
        generator: random.Random,
        has_faults: bool,
    ) -> None:
        self._cluster, self._injector, self._history = cluster, injector, history
        self._generator, self._has_faults = generator, has_faults

    def change_masters(self) -> Iterator[None]:
        """Yields after each change and each restart."""
        while True:
            for _ in range(2):
                self._add_masters()
                yield
            for _ in range(2):
                for node in self._cluster.masters:
                    is_leader = node == self._injector.leader
                    self._restart_master(node, "restart_leader" if is_leader else "restart_follower")
                    yield
                self._remove_masters()
                yield

    def _restart_master(self, node: str, kind: str) -> None:
        start_time = time.time()
        self._cluster.stop_node(node)
        self._cluster.start_node(node)
        self._history.record_event("change", start_time, kind=kind, node=node)

    def _add_masters(self) -> None:
        cluster, old_masters = self._cluster, self._cluster.masters
        new_masters = self._generator.sample([node for node in MASTER_NODES if node not in old_masters], 2)
        cluster.masters = old_masters + new_masters
        for node in new_masters:
            for name in (node, f"{node}.backup"):
                shutil.rmtree(cluster.directory / name, ignore_errors=True)
            cluster.start_node(node)
        if len(old_masters) == 1:
            cluster.write_cluster_file(old_masters[0])
        self._run_change("add-master", new_masters, len(old_masters))

    def _remove_masters(self) -> None:
        cluster = self._cluster
        removed_masters = self._generator.sample(cluster.masters, 2)
        self._run_change("remove-master", removed_masters, len(cluster.masters))
        cluster.masters = [node for node in cluster.masters if node not in removed_masters]
        # Idle clients learn of the change from the removed masters.
        time.sleep(2)
        for node in removed_masters:
            cluster.stop_node(node)

    def _run_change(self, command: str, nodes: list[str], old_count: int) -> None:
        """Repeats the command until it succeeds, beside one fault if there are faults."""
        new_count = old_count + (2 if command == "add-master" else -2)
        arguments = ["cluster", command, *map(self._cluster.get_address, nodes), *self._cluster.list_options("admin")]
        with ThreadPoolExecutor(1) as executor:
            fault = executor.submit(self._inject_fault, self._generator.random(), min(old_count, new_count) > 1)
            for _ in range(MAX_CHANGE_ATTEMPT_COUNT):
                start_time = time.time()
                reply = self._cluster.run_command(*arguments)
                fields = {"kind": f"{old_count}_to_{new_count}", "exit": reply.returncode, "stderr": reply.stderr}
                self._history.record_event("change", start_time, nodes=nodes, **fields)
                if reply.returncode == 0:
                    fault.result()
                    return
        self._history.record_event("no_recovery", start_time, status=reply.stderr)
        raise RecoveryError(reply.stderr)

    def _inject_fault(self, seed: float, loses_disks: bool) -> None:
        if self._has_faults:
            generator = random.Random(seed)
            time.sleep(generator.uniform(0, 4))
            self._injector.inject_fault(generator, self._cluster.masters, loses_disks)
