"""The rules of docs/security.md: teams, private directories, names in logs, and the audit log."""

import json
import re

from .cluster import MASTER_NODES
from .findings import Findings, HistoryIndex
from .history import select_events

VM_NAME_PATTERN = re.compile(r"\bvm-\d")
AUDITED_CALL_BY_OPERATION = {"cancel": "CancelRun", "delete": "DeleteRun"}


def check_privacy(index: HistoryIndex, findings: Findings) -> None:
    for event in index.other_team_requests:
        is_refused = event["exit"] in (1, 2) or (event["operation"] == "list" and event.get("statuses") == [])
        findings.check_rule("Another team reaches no run", is_refused and not event.get("outputs"), event)
    for event in index.requests:
        for output in event.get("outputs", []):
            if "mode" in output:
                findings.check_rule("Only its owner can read a directory", output["mode"] == 0o700, event)
    audited_calls = set()
    for path in index.directory.glob("*.log"):
        lines = path.read_text(errors="replace").splitlines()
        has_name = any(map(VM_NAME_PATTERN.search, lines))
        findings.check_rule("No log has a VM's name", not has_name, index.events[-1], path.name)
        for line in lines if path.stem in MASTER_NODES else []:
            if "io.roundpack.audit" in line and line.startswith("{") and line.endswith("}"):
                fields = {key: value for pair in json.loads(line)["kvpList"] for key, value in pair.items()}
                audited_calls.add((fields["call"], fields.get("run_id"), fields.get("caller")))
    for event in select_events(index.requests, *AUDITED_CALL_BY_OPERATION):
        if event["exit"] == 0 and "run_id" in event:
            call = (AUDITED_CALL_BY_OPERATION[event["operation"]], event["run_id"], "client")
            findings.check_rule("The audit log has each change", call in audited_calls, event, call)
