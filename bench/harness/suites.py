"""Reads benchmark suites: instance files with their reference values."""

from __future__ import annotations

import csv
from dataclasses import dataclass, field
from pathlib import Path

PEER_COLUMNS = ("cpsat_hosts", "timefold_hosts", "vpsolver_hosts")
# Host counts of known placements. A proven bound above one of them is wrong.
UPPER_COLUMNS = ("probe_hosts", "optimum", "published_upper", *PEER_COLUMNS)
# Published lower bounds. A placement with fewer hosts contradicts one of them.
LOWER_COLUMNS = ("optimum", "published_lower")


@dataclass(frozen=True)
class Instance:
    name: str
    path: Path
    reference: dict[str, str] = field(default_factory=dict)

    def get_hosts_path(self) -> Path | None:
        return self.path.with_name(self.reference["hosts_file"]) if self.reference.get("hosts_file") else None

    def get_reference_values(self, columns: tuple[str, ...]) -> dict[str, int]:
        """Returns the values of those columns that are present and not blank."""
        return {column: int(self.reference[column]) for column in columns if self.reference.get(column)}


@dataclass(frozen=True)
class Suite:
    name: str
    instances: list[Instance]
    # Maps each printed reference column to its heading.
    reference_headings: dict[str, str]


def detect_suite(directory: Path) -> str:
    return next((name for name in ("nightly", "index") if (directory / f"{name}.csv").exists()), "directory")


def read_suite(name: str, directory: Path) -> Suite:
    if name == "nightly":
        headings = {
            "volume_bound": "volume",
            "lp_estimate": "lp",
            "probe_hosts": "probe",
            "cpsat_hosts": "cpsat",
            "timefold_hosts": "timefold",
            "vpsolver_hosts": "vpsolver",
        }
        return Suite(name, read_reference_table(directory / "nightly.csv"), headings)
    if name == "public":
        headings = {"published_lower": "lower", "published_upper": "upper", "optimum": "optimum"}
        return Suite(name, read_reference_table(directory / "public" / "reference.csv"), headings)
    if name == "index":
        instances = read_reference_table(directory / "index.csv")
        headings = {"current_hosts": "current", "optimum": "optimum"}
        columns = instances[0].reference if instances else {}
        return Suite(name, instances, {column: headings[column] for column in headings if column in columns})
    paths = sorted(directory.rglob("*.vbp"))
    return Suite(name, [Instance(str(path.relative_to(directory).with_suffix("")), path) for path in paths], {})


def read_reference_table(table_path: Path) -> list[Instance]:
    with table_path.open(newline="", encoding="utf-8") as table:
        return [
            Instance(str(Path(row["file"]).with_suffix("")), table_path.parent / row["file"], row)
            for row in csv.DictReader(table)
        ]
