"""The clients' behaviour: owners create runs, observers call the runs of others, and a probe measures availability."""

import itertools
import random
import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .clients import Clients, read_run_id
from .cluster import CLIENT_NODES, OTHER_TEAM, PROBE_NODE, WORKER_NODES
from .history import HistoryWriter
from .inputs import MIXED_SHAPE_BY_NAME, POOL_NAME, SHAPE_BY_NAME, get_input_fields

Step = Callable[[random.Random, str, str], None]
MAX_THREAD_COUNT = 2000
POOL_DEADLINE_SECONDS = 120
MIXED_DEADLINE_SECONDS = 60
REFERENCE_SECONDS = 15
REFERENCE_DEADLINE_SECONDS = 1800
"""Shortens no round. A signal stops the run instead."""


class Load:
    def __init__(self, directory: Path, clients: Clients, history: HistoryWriter) -> None:
        self._directory, self._clients, self._history = directory, clients, history
        self._runs: list[tuple[str, list[str]]] = []
        """The output directory and the run ids of each submission, oldest first."""
        self._probe_run_ids: set[str | None] = set()
        self._directory_indexes = itertools.count()
        self._is_stopping = threading.Event()
        self._executor = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self._futures: list[Future] = []

    def start_clients(self, seed: int, owner_count: int, probe_interval_seconds: float) -> None:
        # The first client machine has three quarters of the owners.
        steps = [(self._run_owner_step, "api", CLIENT_NODES[index % 4 == 3]) for index in range(owner_count)]
        steps += [(self._run_observer_step, "api", CLIENT_NODES[index % 2]) for index in range(3)]
        steps += [(self._run_owner_step, "cli", CLIENT_NODES[1]), (self._run_observer_step, "cli", CLIENT_NODES[0])]
        steps += [(self._run_pool_step, "cli", CLIENT_NODES[0]), (self._run_other_team_step, "cli", CLIENT_NODES[1])]
        steps.append((self._run_mixed_step, "api", CLIENT_NODES[1]))
        for index, (step, interface, node) in enumerate(steps):
            self._start_task(self._repeat_step, step, random.Random(f"{seed}-{index}"), interface, node)
        self._start_task(self._send_probes, probe_interval_seconds)

    def stop_clients(self) -> None:
        """Waits for every request, since the checks need a complete history."""
        self._is_stopping.set()
        for future in self._futures:
            future.result()

    def fetch_all_runs(self) -> None:
        """Lists the runs once they have stopped, fetches them but for most probes, and verifies a sample."""
        for _ in range(30):
            statuses = self._clients.send_request("list", "api", CLIENT_NODES[0], is_final=True).get("statuses", [])
            if all(status["state"] != "running" for status in statuses):
                break
            time.sleep(2)
        listed_ids = {status["run_id"] for status in statuses}
        run_ids = sorted(listed_ids - self._probe_run_ids) + sorted(listed_ids & self._probe_run_ids)[::4]

        def fetch_run(index: int) -> None:
            directory, node = self._create_directory_name(), CLIENT_NODES[index % 2]
            self._clients.send_request("fetch", "api", node, run_id=run_ids[index], directory=directory, is_final=True)
            if index % max(1, len(run_ids) // 15) == 0:
                self._clients.send_request("verify", "cli", node, directory=directory)
            shutil.rmtree(directory, ignore_errors=True)

        with ThreadPoolExecutor(6) as executor:
            list(executor.map(fetch_run, range(len(run_ids))))

    def solve_references(self) -> None:
        """Solves each input without the cluster and without faults, so that the checks know its digests."""

        def solve_reference(name: str) -> None:
            delay = POOL_DEADLINE_SECONDS // 2 if name == POOL_NAME else REFERENCE_SECONDS
            fields = self._get_fields(name, REFERENCE_DEADLINE_SECONDS) | {"signal": "SIGINT", "signal_delay": delay}
            self._clients.send_request("solve", "cli", PROBE_NODE, is_reference=True, **fields)

        with ThreadPoolExecutor(3) as executor:
            list(executor.map(solve_reference, reversed([*SHAPE_BY_NAME, *MIXED_SHAPE_BY_NAME])))

    def _start_task(self, function: Callable[..., None], *arguments: object) -> None:
        self._futures.append(self._executor.submit(function, *arguments))

    def _repeat_step(self, step: Step, generator: random.Random, interface: str, node: str) -> None:
        while not self._is_stopping.is_set():
            step(generator, interface, node)

    def _create_directory_name(self) -> str:
        return str(self._directory / "runs" / str(next(self._directory_indexes)))

    def _get_fields(self, name: str, deadline_seconds: int) -> dict[str, Any]:
        """Returns those of a submission of the input `name`, with a new directory."""
        fields = dict(directory=self._create_directory_name(), workers=len(WORKER_NODES), deadline=deadline_seconds)
        return fields | get_input_fields(self._directory / "inputs", name)

    def _send_probes(self, interval_seconds: float) -> None:
        while not self._is_stopping.wait(interval_seconds):
            self._start_task(self._send_probe)

    def _send_probe(self) -> None:
        directory, start_time = self._create_directory_name(), time.time()
        request = dict(get_input_fields(self._directory / "inputs", "tiny"), operation="detach", directory=directory)
        reply = self._clients.api_by_node[PROBE_NODE].send_request(request | {"deadline": 600, "max_rounds": 0})
        run_id = read_run_id(Path(directory))
        self._probe_run_ids.add(run_id)
        self._history.record_event("probe", start_time, run_id=run_id, exit=reply["exit"], stderr=reply.get("stderr"))
        shutil.rmtree(directory, ignore_errors=True)

    def _publish_runs(self, directory: Path) -> None:
        """Makes the runs of `directory` visible to the observers as soon as they exist."""
        for _ in range(100):
            time.sleep(0.1)
            directories = directory.glob("clusters/*") if (directory / "clusters.json").exists() else [directory]
            if run_ids := list(filter(None, map(read_run_id, directories))):
                self._runs.append((str(directory), run_ids))
                return

    def _run_owner_step(self, generator: random.Random, interface: str, node: str) -> None:
        """Creates a run, and then sends requests that write to its directory, one at a time."""
        is_command = interface == "cli"
        shapes = {name: shape for name, shape in SHAPE_BY_NAME.items() if is_command or len(shape.vm_counts) == 1}
        weight_by_name = {name: shape.weight for name, shape in (shapes | MIXED_SHAPE_BY_NAME).items()}
        name = generator.choices(list(weight_by_name), list(weight_by_name.values()))[0]
        deadline = generator.choice([12, 20, 40] if name == "large" or is_command else [3, 6, 12, 20, 40])
        fields = self._get_fields(name, deadline)
        directory = fields["directory"]
        if generator.random() < 0.15:
            fields["max_rounds"] = generator.choice([0, 2])
        operation = generator.choice(["solve", "solve", "detach"])
        if operation == "solve" and generator.random() < 0.35:
            fields["signal"] = generator.choice(["SIGINT", "SIGTERM"] + ["SIGKILL", "SIGSTOP"] * is_command)
            fields["signal_delay"] = generator.uniform(0, 6 if is_command else 2)
        self._start_task(self._publish_runs, Path(directory))
        run_ids = self._clients.send_request(operation, interface, node, **fields)["run_ids"]
        for _ in range(generator.randint(0, 3) if run_ids else 0):
            if self._is_stopping.wait(generator.uniform(0, 2)):
                return
            operation = generator.choice(["fetch", "resume", "resume"] + ["cancel", "status"] * is_command)
            has_deadline = operation == "resume" and generator.random() < 0.4
            limits = {"deadline": generator.choice([12, 20])} if has_deadline else {}
            self._clients.send_request(operation, interface, node, directory=directory, run_ids=run_ids, **limits)
        self._is_stopping.wait(generator.uniform(0, 1))

    def _run_pool_step(self, generator: random.Random, interface: str, node: str) -> None:
        """Keeps one large pool open. The observers do not see it, since they would soon cancel it."""
        fields = self._get_fields(POOL_NAME, POOL_DEADLINE_SECONDS)
        if generator.random() < 0.5:
            fields |= {"signal": "SIGKILL", "signal_delay": generator.uniform(20, 60)}
        event = self._clients.send_request("solve", interface, node, **fields)
        if "signal" in fields:
            self._clients.send_request("resume", interface, node, directory=fields["directory"])
        self._is_stopping.wait(1 if event["run_ids"] else POOL_DEADLINE_SECONDS)

    def _run_mixed_step(self, generator: random.Random, interface: str, node: str) -> None:
        """Solves a night on mixed hosts whose first rounds neither a deadline nor an observer shortens."""
        name = generator.choice([name for name in MIXED_SHAPE_BY_NAME if name != POOL_NAME])
        self._clients.send_request("solve", interface, node, **self._get_fields(name, MIXED_DEADLINE_SECONDS))
        self._is_stopping.wait(1)

    def _run_other_team_step(self, generator: random.Random, interface: str, node: str) -> None:
        """Sends a request about a recent run with the certificate of a team that does not own it."""
        if self._is_stopping.wait(generator.uniform(5, 15)) or not self._runs:
            return
        operation = generator.choice(["list", "status", "fetch", "cancel", "delete"])
        fields = {"run_id": self._runs[-1][1][0], "directory": self._create_directory_name()}
        self._clients.send_request(operation, interface, node, credentials=OTHER_TEAM, **fields)

    def _run_observer_step(self, generator: random.Random, interface: str, node: str) -> None:
        """Sends a request about a run of another client, mostly a recent one."""
        if self._is_stopping.wait(generator.uniform(0, 0.3 if interface == "api" else 2)) or not self._runs:
            return
        directory, run_ids = generator.choice(self._runs[-generator.choice([4, 12, 40, 400]):])
        run_id = generator.choice(run_ids)
        operation = generator.choices(["status", "list", "fetch", "cancel", "delete"], [70, 3, 10, 5, 4])[0]
        if operation == "list":
            self._clients.send_request("list", interface, node)
        elif operation == "status" and interface == "cli" and generator.random() < 0.6:
            self._clients.send_request("status", interface, node, directory=directory, run_ids=run_ids)
        elif operation == "fetch":
            copy = self._create_directory_name()
            event = self._clients.send_request("fetch", interface, node, run_id=run_id, directory=copy)
            if event["outputs"] and generator.random() < 0.1:
                limits = generator.choice([{}, {"deadline": 12}])
                self._clients.send_request("resume", interface, node, directory=copy, **limits)
            shutil.rmtree(copy, ignore_errors=True)
        else:
            self._clients.send_request(operation, interface, node, run_id=run_id)
