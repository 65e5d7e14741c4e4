# apply started driver processes for all clusters at once

Found by a model that tested the limits.

## How it showed

`apply` on 1,000 clusters started about 2,000 driver processes at once.

## Cause

The limits on concurrent actions hold for each host and cluster. Nothing limited the clusters, and each running action takes a thread and often a process.

## Fix

[At most 128 clusters](../cluster-queue.md#apply) are executed at once, unless the window has no room for waiting.

## Tests

`ClusterQueueTest` of `apply`. The run with 1,000 clusters and real processes was not repeated.
