# `run-night` did not resume a `solve` that a signal had stopped

- **Found by** a model that tested the clients.
- **Symptoms.** After `systemctl restart`, every further start on that day exited with 4, or executed an interim plan.
- **Cause.** Since the script passes the signal on, `solve` writes a result, which the script took for the end of the search.
- **Fix.** It resumes a run with the `stop_reason` `cancelled`, unless `apply` has begun it. The first pattern and its test both guessed the spacing of `result.json` wrongly, which only the tester's script showed.
- **Tests.** `NightExampleTest.aSolveThatWasStoppedIsResumedUntilApplyHasBegun`.
