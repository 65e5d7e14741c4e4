# `solve` wrote no result beside several displaced stopped VMs

Found by a model that tested the [search for targets](storage-missing-depends-on-row-order.md). No release had this fault.

- **Symptom.** The verifier rejected the planner's `unplanned.csv`, with exit status 1.
- **Cause.** The last search gave displaced VMs their own host's storage by size, and the checkers by row.
- **Fix.** All use the order of the rows.
- **Test.** `UnplannedRowRunTest.displacedVmsKeepTheirStorageInTheOrderOfTheRows`, which failed before.
