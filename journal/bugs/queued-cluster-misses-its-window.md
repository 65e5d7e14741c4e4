# A queued cluster of `apply` slept through its start

- **Found by** a model that tested the clients.
- **Symptoms.** With 129 clusters and long first moves, the last cluster started too late and skipped its move.
- **Cause.** The loop waited for the return of a call without a timeout.
- **Fix.** It waits at most until the first queued cluster is due.
- **Tests.** `ClusterQueueTest.aQueuedClusterStartsInTimeAlthoughNoCallReturns`.
