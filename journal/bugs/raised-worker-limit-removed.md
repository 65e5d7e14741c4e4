# `resume` removed a raised `--max-worker-seconds` that the run had never reached

- **Found by** a model that tested the fixes of requests.
- **Symptom.** A run stopped at 2 worker-seconds. A `resume` raised the limit to 6 but ran no round, and the next one ran without a limit.
- **Cause.** `SettingsChanges.createChange` took the present limit for the one at which the stored result had stopped.
- **Fix.** `run.pb` records the rounds that existed when the limit was set. The limit counts as reached only after a later round, once the cluster has it, or if the worker time has used it up.
  The worker time alone does not decide it, because a search stops early by its reserve for the migration phase.
- **Test.** `StopConditionTest.aResumeRemovesALimitOnWorkerSecondsOnlyIfTheRunHasStoppedAtIt`, `RaisedLimitTest`.
- **Cost.** A new field in `run.pb`, which earlier releases ignore.
