# A host that excluded rows fill counted as disconnected

- **Found by** a model that tested the fix of the [false status](apply-reports-all-for-a-dropped-goal.md), before its release.
- **Symptoms.** `apply` skipped the plan's moves from that host on every night.
- **Cause.** The new check of a move's source took each unavailable host for a disconnected one.
- **Fix.** It applies only to stopped VMs, because the reader places no running VM on a disconnected host.
- **Tests.** `ApprovedGoalsTest.aVmLeavesAHostThatExcludedRowsFill`.
