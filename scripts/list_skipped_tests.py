"""Usage: list_skipped_tests.py UNIX_SECONDS

Prints the skipped tests of the Surefire reports below the working directory that were written since the given time,
each with the message of its failed assumption, which says how to include it.
"""
import collections
import pathlib
import sys
from xml.etree import ElementTree


def count_skipped_tests(start_seconds):
    """Returns the number of skipped tests by class name and reason."""
    counts = collections.Counter()
    for report in sorted(pathlib.Path().glob("**/target/surefire-reports/TEST-*.xml")):
        if report.stat().st_mtime < start_seconds:
            continue
        for test in ElementTree.parse(report).iter("testcase"):
            for skipped in test.iter("skipped"):
                reason = (skipped.get("message") or skipped.text or "no reason given").strip().splitlines()[0]
                counts[test.get("classname").rpartition(".")[2], reason.rpartition("Assumption failed: ")[2]] += 1
    return counts


def main():
    counts = count_skipped_tests(int(sys.argv[1]))
    if not counts:
        print("No test that Maven reached was skipped.")
        return
    print(f"Skipped tests: {sum(counts.values())}")
    for (class_name, reason), count in counts.items():
        print(f"  {count} in {class_name}: {reason}")
    print("To include them, install those packages, or run .ci/run, which does so and runs everything.")


if __name__ == "__main__":
    main()
