"""Runs the load and a scenario on a new cluster."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .clients import Clients
from .cluster import Cluster
from .history import HistoryWriter
from .injection import RECOVERY_TIMEOUT_SECONDS, FaultInjector, RecoveryError
from .inputs import write_inputs
from .load import Load
from .scenarios import MemberChanges, inject_bursts

SCENARIOS = ("faults", "changes", "changes-with-faults")
WARM_UP_SECONDS = 15


def record_history(
    build: Path, directory: Path, scenario: str, master_count: int, seconds: int, seed: int, owner_count: int
) -> None:
    """`master_count` applies to the scenario faults. The others start with one master."""
    with Cluster(build, directory, master_count if scenario == "faults" else 1) as cluster:
        directory.mkdir(parents=True)
        for name in ("inputs", "files", "runs"):
            (directory / name).mkdir()
        write_inputs(directory / "inputs", seed)
        history = HistoryWriter(directory)
        cluster.start_nodes()
        cluster.wait_for_health(RECOVERY_TIMEOUT_SECONDS)
        clients = Clients(cluster, history)
        injector = FaultInjector(cluster, clients, history, max_faulty_count=2)
        generator = random.Random(seed)
        if scenario == "faults":
            steps = inject_bursts(cluster, injector, generator)
        else:
            steps = MemberChanges(cluster, injector, history, generator, scenario != "changes").change_masters()
        load = Load(directory, clients, history)
        load.start_clients(seed, owner_count, probe_interval_seconds=0.1 if scenario == "changes" else 0.5)
        try:
            time.sleep(WARM_UP_SECONDS)
            end_time = time.monotonic() + seconds
            with contextlib.suppress(RecoveryError):
                injector.wait_for_recovery()
                while time.monotonic() < end_time:
                    next(steps)
                    injector.wait_for_recovery()
        finally:
            load.stop_clients()
        with ThreadPoolExecutor(1) as executor:
            references = executor.submit(load.solve_references)
            load.fetch_all_runs()
            references.result()
