# Runs whose jobs only waited kept a small run from the leader's memory

- **Found by** a model that reviewed the design.
- **Symptom.** A small run stayed queued until a large run's round ended, which could be after its deadline.
- **Cause.** A driver gave up its memory only between rounds.
- **Fix.** The leader withdraws the worst jobs that have not started. Small first plans also have an eighth more memory, so a round that has started does not delay them.
- **Test.** `aCheaperRunTakesTheMemoryOfOneWhoseJobHasNotStarted` of `OverloadSimulationTest`, and `AdmissionQueueTest`.
- **Cost.** The drivers can take 28% of the heap instead of 25%.
