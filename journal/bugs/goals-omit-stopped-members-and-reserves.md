# The goals omitted stopped members and reserves

- **Found by** a model that tested the fix of the [false status](apply-reports-all-for-a-dropped-goal.md), before its release.
- **Symptoms.** `apply` reported `all` although a stopped member had failed to follow its group, a VM had taken the spare, or the host for the restarts was disconnected.
- **Cause.** The goals saw only running VMs, and left the reserves to the checks before a power-off.
- **Fix.** `RuleViolations` includes stopped VMs, less what the approved plan itself leaves violated. `PlanGoals` always checks the reserves.
- **Tests.** `ApprovedGoalsTest.aGroupThatAStoppedMemberViolatesIsNotDone` and `aReserveThatWasLostIsNotDone`.
