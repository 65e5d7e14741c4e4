# `apply` ignored an allocation ratio that had been lowered

- **Found by** a model that tested the clients of release 0.8.0.
- **Symptoms.** On OpenStack, it sent moves to hosts that Placement showed as full.
- **Cause.** The capacities of an inventory are divided by the present ratio, and were multiplied by that of the run.
- **Fix.** The driver states the ratios of its last inventory, and the lower factor holds.
- **Tests.** `InventoryConditionsTest.anOvercommitThatThePlatformHasLoweredHolds`.
