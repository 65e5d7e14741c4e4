# A deadline given to `resume` during an outage never reached the cluster

- **Found by** a model that reproduced suspected faults.
- **Symptom.** `resume --deadline 30m` was interrupted while the master was down. The next `resume` ended at once with the initial placement.
  `Run.open(...).submit()` sent nothing at all.
- **Cause.** `run.pb` held the deadline, but only the command that had received it sent it, and only from `solve`.
- **Fix.** `run.pb` lists the unsent changes, each with its resume id. The next resume sends those that follow the last id that the cluster has, so a change
  whose response was lost is not applied twice. `ClusterSubmission` resumes the run, for `submit` and `solve` alike.
- **Test.** `ClusterResumeTest`: `theNextResumeSendsTheChangesOfOneThatEndedWithoutACall`, `theNextResumeRepeatsNoChangeThatTheClusterHasApplied`,
  `submitResumesAnOpenedRunAndRefusesADeletedOne`.
- **Cost.** A new field in `run.pb`, which earlier releases ignore.
