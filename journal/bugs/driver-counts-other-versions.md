# The driver planned for workers of another code version

- **Found by** a model that tested the batch framework.
- **Symptom.** With 1 usable slot and 399 of release 0.2.0, `rounds.jsonl` said 400 workers, no round was shortened, and one was cut short after using most of the remaining time.
- **Cause.** `BatchMaster.getWorkerCount` sums all versions. The round clock, the slot limit and the admission used that sum.
- **Fix.** `LeaderHost` counts the slots of the leader's code version.
- **Test.** `WorkerVersionTest`.
- **Cost.** None.
