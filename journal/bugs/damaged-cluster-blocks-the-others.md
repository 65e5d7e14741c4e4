# One cluster's damaged directory blocked the commands on all others

- **Found by** a model that tested the totals.
- **Symptom.** After `solve --detach`, one `run.pb` was truncated. `resume DIR` and `fetch DIR` gave the intact clusters no result, and `cancel DIR` left them running. `fetch DIR` also failed if a local cluster had lost its `result.json`.
- **Cause.** `FleetRun.open` opened all runs or none, and the other commands read every `run.pb` first.
- **Fix.** A run that cannot be read is a failure of its cluster alone: the others continue, and the command then exits with 1. A locked directory and a refused option still refuse the whole `resume`, with nothing changed.
  `fetch` writes a local cluster's files again from `result.pb`.
- **Test.** `FleetFailureTest.aDamagedRunFileDeniesNoOtherClusterItsResult` and `aDamagedRunFileLeavesNoOtherRunActiveAfterACancellation`, `FleetRunTest.aFetchRestoresTheMissingResultFileOfALocalRun`.
- **Cost.** `resume` warns of the damage at once, but exits only after the other searches. In the Java API, `FleetRun.solve` throws for it, not `open`.
