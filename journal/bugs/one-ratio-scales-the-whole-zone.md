# A lower allocation ratio on one host lowered the capacity of all

- **Found by** a model that tested that fix on a real Nova, before its release.
- **Symptoms.** `apply` skipped valid moves, and a further plan moved servers off healthy hosts.
- **Cause.** The [fix for a lowered ratio](apply-ignores-a-lowered-allocation-ratio.md) took the lower factor and the lower capacity, which are in different units.
- **Fix.** `InventoryMerger` compares their products.
- **Tests.** `InventoryConditionsTest.aLowerOvercommitWithAGreaterCapacityAllowsTheSameLoad`.
