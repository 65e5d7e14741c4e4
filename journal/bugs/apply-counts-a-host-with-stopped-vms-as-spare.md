# `apply` counted a host with a stopped VM as a spare

- **Found by** a model that read the code.
- **Symptoms.** A stopped VM arrived on the only spare, and the status was `all`.
- **Cause.** `apply` still used the rule of 0.8.0, whose plans put stopped VMs on spares.
- **Fix.** Such a host counts only if the plan is of that release, or has powered it on with those VMs.
- **Tests.** `InventoryConditionsTest.aHostThatHasGotAStoppedVmIsNoSpare`.
