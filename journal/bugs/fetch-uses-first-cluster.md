# `fetch` of several clusters asked the first run's masters for all

- **Found by** a model that fixed `resume` of several clusters, by reading.
- **Symptom.** `fetch DIR` stored the first run's masters in every directory. After `resume --backend local` of one run, `fetch` and `delete` of `DIR` were refused, and `cancel` left the later runs running.
- **Cause.** The commands assumed one backend for all runs.
- **Fix.** Each run is fetched from its own masters. The three commands skip a run that no cluster owns, and the totals use its stored result.
- **Test.** `ClusterResumeTest.aFetchOfSeveralClustersKeepsTheMastersOfEach` and `commandsOnSeveralClustersSkipARunThatContinuedLocally`.
- **Cost.** None.
