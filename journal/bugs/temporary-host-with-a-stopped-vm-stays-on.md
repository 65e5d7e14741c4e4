# A temporary host with a stopped VM stayed on

- **Found by** a model that tested the goals of `apply`.
- **Symptoms.** A host that was off and held a stopped VM was powered on for a swap, and never off again. The exit status was 3 without any fault.
- **Cause.** Every stopped VM kept its host on, also one that the plan leaves on a host that is off.
- **Fix.** The stopped VMs that the plan lists on a temporary host do not count while they stay stopped.
- **Tests.** `InventoryConditionsTest.aTemporaryHostWithAStoppedVmIsPoweredOffAgainUnlessThatVmStarts`.
