# A stopped VM kept a resource that the hosts call memory

- **Found by** a model that tested exports.
- **Symptom.** `assigned_mb` of a stopped VM counted as storage, also under `--hosts-column "assigned_mb=Memory MB"`.
- **Cause.** Only the resource's name, unit and header in the VM table were consulted.
- **Fix.** A usual header of memory in the hosts file decides it too. Without one, [a file with storage has the same bytes](inputs-with-a-clean-twin.md).
- **Test.** `ColumnEvidenceTest.headerOfTheHostsShowsThatAResourceIsMemory`.
- **Cost.** None is known.
