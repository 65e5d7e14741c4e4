# `fetch` had no result for a run that failed before round 0

- **Found by** a model that tested the cluster under load.
- **Symptom.** A stored run failed on full disks before its first commit. An attached `solve` wrote the initial placement, but `fetch` wrote nothing.
- **Cause.** `RunFetcher` computed round 0 for every stop but `failed`.
- **Fix.** It computes it for that one too. The outcome is `failed`, with the cluster's cause.
- **Test.** `CollectedResultTest.fetchWritesTheInitialPlacementOfARunThatFailedBeforeItsFirstRound`.
- **Cost.** None.
