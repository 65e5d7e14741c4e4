# A cluster was healthy while a write hung or failed

Found by a model that tested the store.

## How it showed

One `fsync` of a follower's segment hung. The follower stored no later pack, and a backup of it lacked runs, but the cluster was `healthy`. So was a single master with a frozen file system, or whose pack writes all failed.

## Cause

The loop that lists missing packs waited for the hanging write. The watchdogs skipped a single master, and no status held the last error.

## Fix

Each master reports a write of packs that has taken 5 s, and a failed one until the next succeeds or a minute has passed. A single master also reports a stalled write of its log, and keeps leading.

## Tests

`PackWriteMonitorTest`, `ReplicaHealthTest.singleMasterThatCannotWritePacksReportsTheError` and `singleMasterReportsAStalledWriteAndKeepsLeading`.
