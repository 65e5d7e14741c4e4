"""The file history.jsonl. It has one event for each request, probe, fault, change and recovery, written at its end."""

import json
import threading
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]
"""Has at least `operation`, `start` and `end`. The times are Unix seconds."""


class HistoryWriter:
    """Thread-safe."""

    def __init__(self, directory: Path) -> None:
        self._file = open(directory / "history.jsonl", "x")
        self._lock = threading.Lock()

    def record_event(self, operation: str, start_time: float, **fields: object) -> Event:
        event = {"operation": operation, "start": start_time, "end": time.time(), **fields}
        with self._lock:
            print(json.dumps(event), file=self._file, flush=True)
        return event


def read_history(directory: Path) -> list[Event]:
    """Adds its `line` number to each event."""
    with open(directory / "history.jsonl") as file:
        return [dict(json.loads(line), line=number) for number, line in enumerate(file, 1)]


def select_events(events: list[Event], *operations: str) -> list[Event]:
    return [event for event in events if event["operation"] in operations]
