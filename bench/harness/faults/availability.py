"""Measures the intervals between the acknowledgements of the probes."""

import collections

from .history import Event, select_events

OUTAGE_THRESHOLDS_SECONDS = (1, 2.5)
PAUSE_MARGIN_SECONDS = 1
"""A new leader's first acknowledgement can follow the end of the change."""


def print_availability(events: list[Event]) -> None:
    probes = select_events(events, "probe")
    times = sorted(probe["end"] for probe in probes if probe["exit"] == 0)
    intervals = list(zip(times, times[1:]))
    total_seconds = times[-1] - times[0]
    print(f"{len(probes)} probes in {total_seconds:.0f} s, of which {len(probes) - len(times)} failed")
    for threshold in OUTAGE_THRESHOLDS_SECONDS:
        outages = [end - start for start, end in intervals if end - start > threshold]
        print(
            f"{len(outages)} intervals above {threshold} s without a write: {sum(outages):.0f} s or"
            f" {sum(outages) / total_seconds:.1%} of the time, and at most {max(outages, default=0):.1f} s"
        )
    pauses_by_kind = collections.defaultdict(list)
    for change in select_events(events, "change"):
        end_time = change["end"] + PAUSE_MARGIN_SECONDS
        pauses = [end - start for start, end in intervals if end > change["start"] and start < end_time]
        pauses_by_kind[change["kind"]].append(max(pauses, default=0))
        if change.get("exit"):
            print(f"line {change['line']}: {change['kind']} exited with {change['exit']}: {change['stderr'].strip()}")
    for kind, pauses in pauses_by_kind.items():
        print(f"Longest interval in each {kind}, in s:", *(f"{pause:.2f}" for pause in sorted(pauses)))
