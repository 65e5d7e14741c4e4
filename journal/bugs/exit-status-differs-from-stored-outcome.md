# The exit status differed from the stored outcome

- **Found by** a model that tested the moves.
- **Symptom.** A command on a final result exited with 0 beside a `result.json` with another outcome.
- **Cause.** The exit status is derived from `result.pb`, and was not compared with `result.json`.
- **Fix.** A result whose outcomes differ is written again.
- **Test.** `ResultRetentionTest.aResumeRewritesAFinalResultThatStatesAnotherOutcome`.
