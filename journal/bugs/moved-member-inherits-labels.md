# A moved member could not return to its affinity group

- **Found by** a model that tested the clients of release 0.8.0.
- **Symptoms.** On OpenStack, a server that had moved to a host with a custom trait required that trait, so its group stayed split.
- **Cause.** The driver derives a server's required labels from its present host, and `apply` added them to the run's.
- **Fix.** For such a driver, a VM that `apply` has moved requires only the labels of the run.
- **Tests.** `InventoryConditionsTest.aMovedMemberReturnsAlthoughItInheritsTheLabelsOfItsTarget`.
