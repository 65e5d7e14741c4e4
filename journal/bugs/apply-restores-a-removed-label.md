# `apply` restored a label that the platform had removed

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** A VM moved to a host that had lost its required label after the export, with exit status 0.
- **Cause.** `InventoryMerger` added each label of the run whose key that one host lacked. A label is a permission, so the union was the weaker rule.
- **Fix.** A label of the run is added only if no inventory has shown its key on any host or VM.
- **Tests.** `InventoryConditionsTest.aLabelThatThePlatformHasRemovedStaysRemoved`.
- **Cost.** A label that was added by hand is ignored if the platform uses its key elsewhere.
