# Further plans targeted the host that may get no further VM

Found by a model that tried to break the report of moves that fail on their target, before its release.

## How it showed

A move failed after its VM had reached the target. Four further plans selected that host again, and all their moves were skipped, although a healthy host was off.

## Cause

Only the check before each move knew of the failure.

## Fix

A further plan treats that host as unavailable, and its VMs as immovable. Without the latter, the plan evacuated the host.

The same model showed that [a kill lost the failure](kill-hides-move-that-failed-on-its-target.md). Still open is an affinity group that stays split because one member is on that host and the others' host is in maintenance.

## Tests

`ApprovedGoalsTest.aFurtherPlanAvoidsTheHostOnWhichAMoveHasFailed`. `KnownApplyIssueTest.aMoveThatFailsOnItsTargetDoesNotSplitAnAffinityGroup` is expected to fail.
