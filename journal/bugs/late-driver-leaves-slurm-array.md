# A driver that was late at the deadline left its Slurm array behind

- **Found by** a model that ran the unfinished probes of a tester of Slurm runs.
- **Symptom.** With 80 clusters and a full partition, two arrays stayed queued, with their tasks, after the command had ended. So did the array of a driver that was paused across its deadline.
- **Cause.** A command abandons a driver that has not returned by the cutoff, and closes the backend. That shut down the thread that cancels arrays before the job had handed its array to it.
- **Fix.** `SlurmBackend.close` cancels its running jobs and waits for them first. A closed backend submits nothing.
- **Test.** `SlurmBackendTest.closeRemovesTheArrayOfARunningJobAndAdmitsNoOther`.
- **Cost.** If a Slurm program hangs then, the command exits up to 10 s after its result.
