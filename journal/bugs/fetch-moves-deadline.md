# `fetch` moved the stored deadline, and dropped unsent settings

- **Found by** a model that tested the clients; the dropped settings by two later ones.
- **Symptom.** A `resume` after a `fetch` ended seconds before its cluster, with a final result of an early round. A deadline that was given during an outage never arrived.
- **Cause.** `fetch` built a new `run.pb`, with the cluster's end of the search as the deadline. The next command subtracted the reserve again.
- **Fix.** `RunFetcher` keeps the stored deadline and the unsent changes. For a new directory or an extended run, it adds the reserve.
- **Test.** `CollectedResultTest.fetchKeepsTheDeadlineAndTheChangesThatTheClusterHasNotReceived`.
- **Cost.** None.
