# `apply` did not see the rows outside the planned hosts

- **Found by** models that tested and read the fixes of `apply`.
- **Symptoms.** An affinity group's member that had moved to a filtered host counted as gone, so its partner moved alone. A VM moved by its name although a filtered host or a skipped cluster had a namesake. A VM whose name became `NAMESPACE/NAME` lost the run's rules.
- **Cause.** `InventoryMerger` saw only the rows of the workloads, and looked for outside members only in the platform's own groups.
- **Fix.** An observation lists every row of the table. `VmIdentities` derives from it the ambiguous, the renamed and the departed VMs, which are pinned with their partners. An observation also merges no affinity groups any more: two members that were pinned to different hosts had refused the inventory.
- **Tests.** `VmIdentitiesTest`.
