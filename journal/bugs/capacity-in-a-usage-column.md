# The total in a column of usage was not read

- **Found by** a model that tested the columns of both files.
- **Symptom.** A host with `Memory usage` = `20 GB of 64 GB` was planned at the size of `--host`, or without memory.
- **Cause.** Its header exempted the column.
- **Fix.** `UsageTotals` reads the total. It is refused if it is below `--host`, or if its resource is not planned.
- **Test.** `SharedResourcesTest.describedCapacityIsRefusedOnlyBelowTheHostOption`, `unplannedResourceIsRefused`.
- **Cost.** The total must get a column of its own to be planned.
