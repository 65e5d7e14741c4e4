# `apply` skipped moves after a zone's lowest allocation ratio was raised

- **Found by** the model that fixed the lowered ratio.
- **Symptoms.** Moves to the other hosts were skipped for too little room, although Placement's limits for them had not changed.
- **Cause.** The driver states a host's limit divided by the zone's lowest ratio, and `apply` multiplied that by the run's lower overcommit.
- **Fix.** A host whose limit at the platform's ratio equals the run's keeps the run's capacity. Scaling every capacity by the ratio was rejected: the run's overcommit may be the operator's own, and a host that has lost memory would then exceed it.
- **Tests.** `InventoryConditionsTest.aHigherOvercommitWithASmallerCapacityAllowsTheSameLoadUnlessTheHostHasChanged`.
- **Cost.** A host whose own limit has changed in the same hours still gets the lower product.
