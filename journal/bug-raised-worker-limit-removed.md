# Open: a raised `--max-worker-seconds` is removed before the run has reached it

- **Found by** a model that tested the clients' requests.
- **Symptom.** After a stop at the limit, a `resume` raises it but commits no round. The next plain `resume` removes the limit.
- **Cause.** `SettingsChanges.createChange` takes the stored limit for the one that was reached whenever the result has that stop reason.
- **Why it is open.** No fix was attempted for lack of time. The driver stops below the limit by a margin that includes the reserve of the migration phase,
  so a comparison with the used time is not exact. The stop should record the limit at which it occurred.
- **Test.** `RaisedLimitTest`, which is expected to fail.
