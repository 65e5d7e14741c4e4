# The listeners of a site got executable plans that together exceeded its limit

Found by a model that tested the limits.

## How it showed

Four clusters with `setMaxMoves(25)` each reported an `EXECUTABLE` plan, with 78 moves in all.

## Cause

A committed plan was selected and judged for its cluster alone, with the whole limit.

## Fix

A run that shares limits reports no committed plans, as `status` already hides them. Cancelling the `FleetRun` gives the selection for the totals.

## Test

`CommittedPlanTest.listenerReceivesNoPlanThatALimitOnTheTotalsMayExclude`.
