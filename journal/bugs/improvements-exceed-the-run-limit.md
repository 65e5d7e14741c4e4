# A burst loaded twice as many runs as the admission's limit

- **Found by** a model that read the change of `OverloadSimulationTest` for the [order of first plans](../first-plans.md), which had raised a bound from 100 jobs to 200.
- **Symptom.** With 1,500 runs of two rounds on 16 workers, whose limit is 80 runs, the scheduler had over 100 jobs at once.
- **Cause.** A run was admitted while fewer than 80 preceded it. The last first plans went on as improvements with late due times, so they did not count against the
  queued improvements. And the improvements of the burst's first moments stayed loaded behind 80 first plans, although they could get no slot.
- **Fix.** An improvement counts against the queued ones for its first four rounds, unless their deadlines precede its due time. The memory already had that rule.
  An improvement whose job has not started is withdrawn once its team's first plans fill the limit. No first plan waits for either.
- **Tried.** Queuing each run between its first plan and its improvement took 3,370 loads, over the test's bound of 3,300, and a new run waited for the turns of all older ones.
- **Cost.** A withdrawn improvement is loaded again.
- **Test.** `OverloadSimulationTest.aBurstWithFailoversAndStorageFailuresGivesEveryRunItsCleanRounds`, with the bound of 100 again.
