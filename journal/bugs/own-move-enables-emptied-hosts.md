# The moves of `apply` made it enable emptied hosts again

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** On OpenStack, a host was disabled and enabled three times and then given up, without any fault.
- **Cause.** Nova lists a migration without its target at first, which counted as a second move that might arrive anywhere.
- **Fix.** A listed move without a target is ignored if `apply` knows the target.
- **Tests.** `InventoryConditionsTest.anOwnMoveThatShowsNoTargetYetKeepsNoHostOn`.
