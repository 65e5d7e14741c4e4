# A plain `resume` replaced a run's limits and deadline with those of its directory

- **Found by** a model that checked histories of clients' requests.
- **Symptom.** One directory of a run set `--max-rounds 1`, and a plain `resume` of another removed it. That client also kept its earlier deadline,
  and then wrote `deadline` for an active run.
- **Cause.** Every resume sent the limits of `run.pb`. `RunSetup.openRun` also removed a limit by the stop reason of a result that could be out of date.
- **Fix.** A resume records only what it changes, as a `SettingsChange`. `ClusterResumption` applies that to the limits that it reads from the cluster, under the
  request's precondition. A limit at which the result has stopped is removed only if the run still has that value. `Run.open` adopts a later deadline
  of the cluster, and a client whose run is extended while it waits writes `detached`.
- **Rejected.** Optional limits in the request: the 0 of an earlier client is absent on the wire, and an earlier leader would read an absent limit as 0.
  Removing a limit by the cluster's stop reason: a `resume` that only collects a detached run would then restart it.
- **Test.** `ClusterResumeTest.aResumeKeepsTheLimitsAndTheDeadlineThatAnotherClientHasSet`.
- **Cost.** Three more reads for each resume. During an outage, `Run.open` without a new deadline waits up to 4 s.
