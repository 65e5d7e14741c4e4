# `apply` restored a label that all hosts had lost

- **Found by** the model that fixed the restoring of one host's label.
- **Symptoms.** A VM moved to a host without its required label, with exit status 0, if only the run's input stated the requirement.
- **Cause.** The platform counted as the source of a key only once an inventory had shown it. An empty column of labels and a missing one gave the same workload.
- **Fix.** `WorkloadReader.readObservation` says whether the hosts table has a column for a key, and then only its cells count. OpenStack's column lists only the labels that some server needs, so there the earlier rule holds. A server whose trait all hosts have lost is pinned anyway.
- **Tests.** `InventoryConditionsTest.aLabelThatOnlyTheRunRequiresStaysRemovedFromAllHosts`, and `aLabelThatOnlyTheRunKnowsStillHolds` for a table without the column.
- **Cost.** A label that was added by hand to the column `labels` is ignored if the program writes that column, so the VMs that require it stay.
