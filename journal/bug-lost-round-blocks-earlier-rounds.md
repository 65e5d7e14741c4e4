# A round that the cluster had lost made its earlier rounds unreadable

- **Found by** a model that tested restores.
- **Symptom.** `fetch` wrote nothing and reported an outage, and `resume` wrote round 0.
- **Cause.** One response carried the blobs of up to 32 rounds, and failed as `UNAVAILABLE` if one was missing.
- **Fix.** The response then ends before an unreadable commit record and carries no blobs, and the client reads them round by round. A missing blob has the status `DATA_LOSS`. The client repeats the call until its
  timeout, because a master that has the pack may return. It then writes the last round that it has, as `failed`, with the blob in the cause.
- **Test.** `CollectedResultTest.fetchDeliversTheRoundsBeforeOneThatTheClusterHasLost`.
- **Cost.** The report takes 20 s. Earlier clients treat the new status as an outage, as before.
