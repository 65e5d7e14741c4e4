"""Sends requests through the command and the Java API, and records them with their replies and output files."""

import hashlib
import itertools
import json
import queue
import re
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from .cluster import CLIENT_NODES, COMMAND_TIMEOUT_SECONDS, PROBE_NODE, Cluster, kill_process
from .history import Event, HistoryWriter
from .inputs import HOST_OPTION

API_CLIENT_SOURCE = Path(__file__).resolve().parents[2] / "src/main/java/io/roundpack/bench/faults/ApiClient.java"
RUN_ID_PATTERN = re.compile(rb"[0-9]{8}-[0-9]{6}-[0-9a-f]{8}")
ROUND_FIELDS = (
    "round", "hosts", "lower_bound", "nodes", "open_subtrees", "state_digest", "cut_short", "shortened_for_deadline",
)
CHECKER_FILES = ("instance.json", "root-prices.json")
PAUSE_SECONDS = 8


def read_run_id(directory: Path) -> str | None:
    run_file = directory / "run.pb"
    return RUN_ID_PATTERN.search(run_file.read_bytes()).group().decode() if run_file.exists() else None


class ApiProcess:
    """A JVM that runs ApiClient. The `exit` of a reply is -9 if the JVM has ended, and None after a timeout."""

    def __init__(self, cluster: Cluster, node: str) -> None:
        self._replies_by_id: dict[int, queue.Queue] = {}
        self._request_ids, self._lock = itertools.count(), threading.Lock()
        class_path = f"{cluster.build}/lib/*:{cluster.directory}/classes"
        arguments = ["java", "--add-modules=jdk.incubator.vector", "-Xmx1g", "-cp", class_path]
        arguments += ["io.roundpack.bench.faults.ApiClient", cluster.format_masters()]
        arguments += [cluster.get_credentials("client"), HOST_OPTION]
        with open(cluster.directory / f"{node}.log", "a") as log:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
            self.process = cluster.start_process(node, arguments, "1g", **pipes)
        threading.Thread(target=self._read_replies, daemon=True).start()

    def send_request(self, request: dict[str, Any]) -> dict[str, Any]:
        replies = queue.Queue()
        try:
            with self._lock:
                request_id = next(self._request_ids)
                self._replies_by_id[request_id] = replies
                print(json.dumps(dict(request, id=request_id)), file=self.process.stdin, flush=True)
        except BrokenPipeError:
            return {"exit": -9}
        for _ in range(COMMAND_TIMEOUT_SECONDS):
            try:
                return replies.get(timeout=1)
            except queue.Empty:
                if self.process.poll() is not None:
                    return {"exit": -9}
        return {"exit": None}

    def _read_replies(self) -> None:
        for line in self.process.stdout:
            if line.startswith("REPLY ") and line.endswith("\n"):
                reply = json.loads(line.removeprefix("REPLY "))
                self._replies_by_id.pop(reply.pop("id")).put(reply)


class Clients:
    """Thread-safe."""

    def __init__(self, cluster: Cluster, history: HistoryWriter) -> None:
        self._cluster, self._history = cluster, history
        options = ["-proc:none", "-cp", f"{cluster.build}/lib/*", "-d", cluster.directory / "classes"]
        subprocess.run(["javac", *options, API_CLIENT_SOURCE], check=True)
        self.api_by_node = {node: ApiProcess(cluster, node) for node in [*CLIENT_NODES, PROBE_NODE]}

    def restart_api_process(self, node: str) -> None:
        kill_process(self.api_by_node[node].process)
        self.api_by_node[node] = ApiProcess(self._cluster, node)

    def send_request(self, operation: str, interface: str, node: str, **fields: Any) -> Event:
        """Returns the recorded event. `interface` is cli or api."""
        request, start_time = dict(fields, operation=operation), time.time()
        if interface == "cli":
            fields |= self._run_command(request, node)
        else:
            fields |= self.api_by_node[node].send_request(request)
        fields["end"] = time.time()
        if operation in ("solve", "detach", "resume", "fetch"):
            directory = Path(request["directory"])
            outputs = map(self._read_output, [directory, *sorted(directory.glob("clusters/*"))])
            fields["outputs"] = [output for output in outputs if output]
            fields["run_ids"] = [output["run_id"] for output in fields["outputs"] if "run_id" in output]
        if "run_id" in request:
            fields["run_ids"] = [request["run_id"]]
        return self._history.record_event(operation, start_time, interface=interface, node=node, **fields)

    def _list_arguments(self, request: dict[str, Any]) -> list[object]:
        operation = request["operation"]
        if operation == "verify":
            return [operation, request["directory"]]
        if operation in ("solve", "detach"):
            arguments = ["solve", request["input"], "--output", request["directory"]]
            arguments += [] if "hosts" in request else ["--host", HOST_OPTION]
        elif operation == "list":
            arguments = [operation]
        else:
            arguments = [operation, request.get("run_id") or request["directory"]]
        if not request.get("is_reference"):
            arguments += self._cluster.list_options(request.get("credentials", "client"))
        arguments += {"detach": ["--detach"], "status": ["--json"], "list": ["--json"]}.get(operation, [])
        if "no_heuristics" in request:
            arguments.append("--no-heuristics")
        if operation == "fetch" and "run_id" in request:
            arguments += ["--output", request["directory"]]
        if "deadline" in request:
            arguments += ["--deadline", f"{request['deadline']}s"]
        for name in ("max_rounds", "max_budget", "workers", "hosts", "tolerate_failures", "time_series"):
            if name in request:
                arguments += ["--" + name.replace("_", "-"), request[name]]
        return arguments

    def _run_command(self, request: dict[str, Any], node: str) -> dict[str, Any]:
        process = self._cluster.start_command(*self._list_arguments(request), node=node)
        if "signal" in request:
            threading.Timer(request["signal_delay"], process.send_signal, [signal.Signals[request["signal"]]]).start()
            if request["signal"] == "SIGSTOP":
                threading.Timer(request["signal_delay"] + PAUSE_SECONDS, process.send_signal, [signal.SIGCONT]).start()
        try:
            stdout, stderr = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            kill_process(process)
            return {"exit": None}
        operation, reply = request["operation"], {"exit": process.returncode, "stderr": stderr[-3000:]}
        if operation in ("status", "list") and process.returncode == 0:
            document = json.loads(stdout)
            reply["statuses"] = document if operation == "list" else document.get("clusters", [document])
        elif operation == "cancel":
            reply["statuses"] = [
                {"run_id": run_id, "state": "stopped", "stop_reason": reason, "is_partial": True}
                for run_id, reason in re.findall(r"Run (\S+) has stopped: (\w+)", stdout)
            ]
        elif operation == "verify":
            reply["stdout"] = stdout[-500:] if process.returncode else ""
        else:
            rows = re.findall(r"(?m)^round +(\d+) .* hosts (\d+)  bound (\d+)", stdout)
            reply["announced"] = [list(map(int, row)) for row in rows]
        return reply

    def _read_output(self, directory: Path) -> dict[str, Any]:
        output = {}
        if run_id := read_run_id(directory):
            output["run_id"], output["submitted"] = run_id, (directory / "submitted").exists()
            output["cluster"] = directory.name.split("-", 1)[1] if directory.parent.name == "clusters" else None
        if (directory / "rounds.jsonl").exists():
            # A killed command can leave its last line incomplete.
            lines = (directory / "rounds.jsonl").read_text().split("\n")[:-1]
            output["rounds"] = [{name: row[name] for name in ROUND_FIELDS} for row in map(json.loads, lines)]
        if (directory / "result.json").exists():
            output["result"] = json.loads((directory / "result.json").read_text())
            output["result_time"] = (directory / "result.json").stat().st_mtime
            output["files"] = {
                path.name: self._store_file(path) if path.suffix == ".csv" or path.name in CHECKER_FILES else ""
                for path in directory.iterdir()
            }
            output["mode"] = directory.stat().st_mode & 0o777
        return output

    def _store_file(self, path: Path) -> str:
        """Returns the name of its copy in files/, which is its hash."""
        content = path.read_bytes()
        copy = self._cluster.directory / "files" / hashlib.sha256(content).hexdigest()
        if not copy.exists():
            copy.write_bytes(content)
        return copy.name
