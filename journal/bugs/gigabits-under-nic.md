# Gigabits under `NIC` were taken for counts of adapters

- **Found by** a model that tested workbooks.
- **Symptom.** VMs with 4, 2 and 5 beside hosts of `10 Gbps` were planned without that resource. Release 0.5.0 refused the files.
- **Cause.** Any single digits counted as adapters.
- **Fix.** Beside hosts with a speed, they do so only if at least half are 1 or 2, or all are equal.
- **Test.** `AmbiguousColumnsTest.columnOfRunningVmsIsCheckedByItsValues` and `KnownInputIssueTest.bandwidthUnderNicIsPlannedOrRefused`.
- **Cost.** A fleet of mostly firewalls with three or more adapters needs `--hosts-ignore-column NIC`.
- **Still open.** Demands of 1 and 2 gigabits equal the usual counts (`KnownInputIssueTest.restrictionThatLooksLikeAnAttributeIsRefused`).
