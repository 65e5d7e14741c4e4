# Each cluster of an input took two or three threads

Found by a model that tested the limits.

## How it showed

600 clusters of four VMs used 1,442 threads. Under a limit of 1,000, `solve` ended with exit status 1 and advised a larger heap. The input's limit is 20,000 clusters.

## Cause

`HostClusterTasks` started a thread for each cluster, and each run added its own. `status` did the same. Every `OutOfMemoryError` was reported as the heap's.

## Fix

[A queue](../cluster-queue.md) keeps at most 128 clusters active in `solve`, `status` and `fetch`. The failure to create a thread has its own message.

## Tests

`FleetThreadTest`, which was expected to fail. It has 40 clusters, so it now lowers the limit of active ones to 8. `io.roundpack.site.ClusterQueueTest` has the order and the shares of time.
