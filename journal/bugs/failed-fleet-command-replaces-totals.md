# A failed or interrupted command on several clusters replaced some of their results

- **Found by** a model that checked records of clients' requests, and one that tested the totals.
- **Symptom.** One cluster's run was deleted and another improved. `resume DIR` exited with 1, but wrote new `executable` totals. Ctrl-C in `fetch DIR`, or totals that
  could not be written, left old totals beside new results, which `verify` rejected and whose moves could exceed `--max-moves`. A failed `fetch` stored its `--cluster` and `--max-gap` in the other clusters.
- **Cause.** Each cluster published its result and `run.pb` by itself. The totals then either followed after a failure, against the exit status, or did not follow.
- **Fix.** If totals exist, `FleetTransaction` stages every cluster's files, selects the plans under the site's limits, and derives the totals from the staged files. It then renames them all
  in one step that a signal waits for, or discards them. `fetch` stages `run.pb` too, also for one run, and keeps every lock until its end. Without totals there is nothing to keep
  consistent, so each cluster gets its result at once, and a failed command writes only totals whose outcome is `failed`.
- **Rejected.** Three things cannot all hold after a failure: new results for the other clusters, unchanged totals, and totals that follow from the clusters' files. Totals with the outcome `failed`
  would replace an executable plan. Old totals beside new results would give two plans for one host. The promise that the other runs have a result when `FleetRun.solve` throws is kept by their earlier ones.
- **Limit.** SIGKILL, a power loss or an I/O error between the renames leaves the old totals, complete, beside some new results. `verify` rejects that until the next `resume` or `fetch`. Deleting the total `result.json` first would lose them instead.
- **Test.** `FleetFailureTest`, `FleetRunTest.aFailureOfOneClusterChangesNoTotals`.
- **Cost.** Once totals exist, a cluster's new result appears only when the last cluster ends, and old and new files of all clusters need space at once. While one cluster keeps failing, the others' new rounds
  stay in their stores, and only a command on a cluster's own directory delivers them.
