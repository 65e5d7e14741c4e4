# A repeated `resume` undid an acknowledged `cancel`

- **Found by** a model that checked histories of clients' requests.
- **Symptom.** The response to `ResumeRun` was lost, an operator cancelled the run, and the client's retry reopened it. A repeated `CancelRun`
  could likewise stop a run that had been resumed since.
- **Cause.** Every call was retried as if it were idempotent, and the leader could not tell a repetition from a new request.
- **Fix.** A run's metadata holds the ids of its last 64 effective resumes, and a count of its reopenings. A client reads the status once, and every attempt
  names that state. `ResumeRules` ignores a resume whose ids are out of date, and one that saw the run open never undoes a cancellation.
  A cancellation names the count. A resume that submits the run gives it its id at once.
- **Failed attempt.** A precondition in `ClusterClient` alone. `ClusterExecution` repeats a call after its timeout of 20 s, and then read the
  status again. `ClusterResumption` and `ClusterCancellation` keep the first one for the whole command. The cancellation was also sent at every poll.
- **Rejected.** The epoch as the precondition: drivers raise it, so a failover would drop a valid cancellation. The resume ids as the precondition
  of a cancellation: a concurrent change of a limit would drop it. A count alone for resumes: a client could not tell whether the change was its own.
  The catalog treats the metadata as opaque, so its format did not change.
- **Test.** `RepeatedRequestTest`, and the first two of `ClusterResumeTest`.
- **Cost.** One more read before each resume and cancellation, and up to 512 bytes for each run. Clients of 0.3.0 and earlier send no precondition, and keep the fault.
