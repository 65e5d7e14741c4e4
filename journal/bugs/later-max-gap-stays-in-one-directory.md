# A later `--max-gap` stayed in one directory

- **Found by** a model that checked records of requests.
- **Symptom.** After `solve --detach --max-gap 50` and `resume --max-gap 0`, a `fetch` into a new directory exited with 0 at a gap of 6.
- **Cause.** The cluster had only the limit in the run's definition. A later one went into `run.pb`.
- **Fix.** `SetMaxGap` stores it in the run's metadata, with a precondition like that of a resume, and every `resume` and `fetch` adopts a change that its directory has not seen.
  The call neither restarts a stopped run nor interrupts a round. A limit that the leader cannot store stays in `run.pb`, and the next command sends it.
  The log entry reopens and closes the run at once, because a follower of an earlier release would stop at a new operation.
- **Rejected.** Letting a `fetch` raise the cluster's limit. A look at a run with `fetch --max-gap 100` would then turn its owner's exit status from 1 into 0, which `ExitStatusTest` forbids.
- **Tests.** `ClusterMaxGapTest`, `ConcurrentCloseTest.aNewLimitOnTheGapKeepsTheStop` and `ReplicatedRunStoreTest.newMetadataKeepsTheDriverAndTheStop`.
- **Cost.** One write on the cluster for each new limit. The `resume` of a final result with a gap now asks the cluster, which takes up to 4 s in an outage.
