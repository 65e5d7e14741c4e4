# A worker that kept crashing used up the retries of tasks

- **Found by** a model that read the batch framework.
- **Symptom.** In a simulation with one healthy worker and one that restarts every 2 s, a job of one-minute tasks ended incomplete.
- **Cause.** A restarted worker has a new session and name, so it is never excluded. It is always the idle one, and got each retry.
- **Fix.** After 4 losses, a task waits for a worker that was connected before its last loss, if there is one. A history by name was rejected, because the default name has the process id.
- **Test.** `SchedulingPolicyTest.aWorkerThatCrashesAgainAndAgainFailsNoTask`.
- **Cost.** Such a task may wait for a busy worker while a new, healthy one is idle.
