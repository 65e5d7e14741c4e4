# A failed `fetch` of several clusters deleted `next-hosts.csv` and `report.html`

- **Found by** a model that checked histories of clients' requests.
- **Symptom.** After an outage or the deletion of the runs, `fetch DIR` exited with 1 and removed both files. An interrupt of `FleetRun.solve` removed the total `result.json`.
- **Cause.** `FleetRun` wrote the totals after every failure, without the results from which these files derive, and without applying the limits on the totals.
- **Fix.** After a failure, the totals change only if they no longer match the clusters' files. All of them are then derived from the results on disk, under the limits.
- **Rejected.** Writing no `result.json` after a failure, which loses more.
- **Test.** `ResultRetentionTest.aFailedFetchOfSeveralClustersLeavesCompleteTotals`.
- **Cost.** A failed command reads each cluster's result once more.
