# An affinity group stayed split after a move had failed on its target

- **Found by** a model that tested the handling of such moves.
- **Symptoms.** One member was on the target and the others on a host in maintenance, with exit status 3. No later `apply` of the directory could reach `all`.
- **Cause.** The target was closed to every VM, and nothing ever withdrew the failure.
- **Fix.** As a last resort, the partners may follow a member that runs there unpinned. A server in the state ERROR is pinned, so its partners are not put at risk. Once a result has named the failure, it ends when its file in `failures/` is deleted and the driver shows none. A model then found that a dry run, which read no failures, took it for ended.
- **Tests.** `GroupRepairTest.aMoveThatFailsOnItsTargetDoesNotSplitAnAffinityGroupUnlessThePlatformPinsThatVm`, `ApprovedGoalsTest.aMoveThatFailsOnItsTargetIsReportedAndEndsTheMovesToThatHost`.
- **Cost.** The journal has the new event `cleared`, which 0.8.0 cannot read.
