# A round that the cluster had lost made its earlier rounds unreadable

- **Found by** a model that tested restores.
- **Symptom.** `fetch` wrote nothing and reported an outage, and `resume` wrote round 0.
- **Cause.** One response carried the blobs of up to 32 rounds, and failed as `UNAVAILABLE` if one was missing.
- **Fix.** The response then ends before an unreadable commit record and carries no blobs, and the client reads them round by round. A blob that every master lacks has the status `DATA_LOSS`. After five
  more attempts, the client writes the last round that it has, as `failed`, with the blob in the cause.
- **Failed attempt.** Repeating the call until its timeout, which then cut the last attempt short and reported an outage again.
- **Test.** `CollectedResultTest.fetchDeliversTheRoundsBeforeOneThatTheClusterHasLost`.
- **Cost.** None. Earlier clients treat the new status as an outage, as before.
