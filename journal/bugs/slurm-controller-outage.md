# A controller restart at a driver's start failed the run

- **Found by** a model that tested the batch framework.
- **Symptom.** A requeued driver exited with 1 on "Unable to contact slurm controller", with nine minutes left.
- **Cause.** Every failure before the process's first accepted array counted as a rejection of the options. A failed `scancel` before a resubmission also ended the run.
- **Fix.** `ControllerUnreachableException` is always retried. That Slurm has accepted the options is recorded in the run's directory, so a later driver retries a rejection as the first did.
  A failed `scancel` is repeated after the next query.
- **Test.** `SlurmBackendTest.firstJobWaitsForAControllerThatIsDown` and `rejectedSubmissionOfALaterDriverIsRetriedOnlyWithOptionsThatSlurmHasAccepted`.
- **Cost.** With a controller that never responds, a new run waits until its deadline. The outage is recognized by Slurm's English messages.
