# The manual misstated the totals after a failure, and a later `--max-gap`

Both were found by a model that checked records of requests. In both the behaviour stays, and the manual was corrected.

| Symptom | Why it stays |
|---|---|
| One cluster's run is deleted and another improves. `resume DIR` exits with 1, but silently replaces the executable totals by better ones | The other clusters must get their results. Totals that do not follow them would fail `verify` until the deleted run is continued. The error now says that they were replaced (`FleetRunTest.aFailureReportsThatTheTotalsFollowTheOtherClusters`) |
| After `resume --max-gap 0`, a `fetch` into a new directory applies the limit of `solve` | The limit only judges a directory's result. `fetch` changes nothing on the cluster, nor does the `resume` of a final result, so the cluster cannot know the last one |
