# `apply` passed an ambiguous name to the driver

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** A further plan moved `web`, although another cluster had a VM of that name.
- **Cause.** Only the first plan was checked against all clusters.
- **Fix.** `InventoryMerger` pins each VM whose name another cluster of the inventory has.
- **Tests.** `ApprovedGoalsTest.aVmWithTheNameOfOneInAnotherClusterIsNotMoved`.
