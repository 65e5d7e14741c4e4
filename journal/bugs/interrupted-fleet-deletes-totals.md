# An interrupt of `FleetRun.solve` deleted the total `result.json`

- **Found by** a model that tested the Java API.
- **Cause.** The totals were deleted, and the pending interrupt then closed the channel that was to sync their replacement. The clusters' threads were still running.
- **Fix.** `FleetRun` waits for those threads, and updates stale totals with the interrupt deferred. A deleted run now also throws `RunDeletedException` here.
- **Test.** `DirectoryOwnershipTest.anInterruptedFleetKeepsItsTotals`.
- **Cost.** An interrupted call first finishes the result files that it is writing.
