# An incomplete plan left a spread group violated

- **Found by** a model that read the records of release 0.8.0.
- **Symptoms.** A VM entered the failure domain of a replica whose own move then failed or missed the window. Both stayed there until the next night.
- **Cause.** The check counted on moves that were still open, and only a further plan could repair the group.
- **Fix.** A VM awaits such a departure, and a violation that remains is repaired. See [apply-spread-groups.md](../apply-spread-groups.md).
- **Tests.** `GroupRepairTest`.
- **Cost.** The repair may exceed the window and `--max-moves`.
