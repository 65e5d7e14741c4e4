# A plain `resume` ended a healthy run

- **Found by** a model that tested the requests of clients, by reading.
- **Symptom.** A `resume --deadline 10s` did not reach its cluster, or was declined. A later plain `resume` sent that deadline after it had passed, and ended a run with an hour left.
- **Cause.** Unsent changes stay in `run.pb` without a limit on their age.
- **Fix.** Opening a run removes the expired deadlines from the stored changes. Their limits are still sent, and the command adopts the cluster's deadline.
  A command that waits until the end of its search removes its own unsent deadline.
  One that cannot read the cluster's later deadline at its start ends as `detached`, not as `deadline` (`StaleDeadlineTest`).
- **Failed attempt.** The first rule alone. A command ends by a reserve before its deadline, so on real processes a `resume` that followed at once still ended the run.
- **Test.** `ClusterResumeTest.anUnsentDeadlineThatHasExpiredEndsNoRun` and `aResumeThatHasWaitedUntilItsDeadlineDoesNotLeaveItToTheNextOne`.
- **Cost.** A shorter deadline that never arrived does not stop the run afterwards. `cancel` does.
