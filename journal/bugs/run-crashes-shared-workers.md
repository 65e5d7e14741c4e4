# A run that crashed workers took other runs' attempts with it

- **Found by** a model that ran a small night beside a run whose tasks exhausted each worker's heap.
- **Symptom.** A round of the night lost 20 of 38 attempts, and was cut short.
- **Cause.** Each task could lose 24 workers in each of ten rounds, and was dispatched again at once, to any worker.
- **Fix.** `CrashBackoff`: from a task's third loss, its job waits twice as long each time and then runs one attempt, apart from other tasks that have been lost.
  The scheduler cannot tell the culprit from its victims, so both wait, and a victim's successes release it.
- **Not built.** A worker reserved for each suspect would identify the culprit. But after three restarts of all workers every job is a suspect, and they would queue for those workers.
- **Test.** `CrashIsolationTest`.
- **Cost.** Another run's task can still lose three attempts before the culprit waits, and one more in each later round. A wide job whose task was unlucky three times regains its slots in a few steps.
  On a shared cluster the culprit usually ends at its deadline, and not as `tasks_failed`.
