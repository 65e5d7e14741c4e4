# `fetch` of several clusters used a result that another command had replaced

- **Found by** a model that read an earlier fix.
- **Symptom.** Shown only in tests. A `resume` of one cluster's directory ends while `fetch DIR` waits for another cluster. The fetch then writes the new plans under the former
  round, or derives `next-hosts.csv` and its exit status from the former plan.
- **Cause.** `fetch` holds each cluster's lock only while it copies that cluster, and read a local run before it locked it.
- **Fix.** It reads under the lock. Before a result is written again or enters the totals, the files must still have its round and stop reason, or the command fails.
- **Tests.** `FleetRunTest.aResultThatAnotherCommandHasReplaced...` and `noTotalsAreWrittenFor...`.
- **Cost.** One more read of each cluster's `result.pb`.
