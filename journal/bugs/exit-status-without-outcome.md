# A result of 0.2.0 gave exit status 5 or 7 without an `outcome`

Found by a model that tested how results are written again.

- **Symptom.** `resume` exited with 7, and the unchanged `result.json` said only `optimal`.
- **Cause.** A missing `outcome` counted as equal to every outcome.
- **Fix.** It counts as `executable`, so any other result is written again, with the same plan. Totals that are not executable get theirs by writing every such cluster again.
- **Test.** `ResultRetentionTest.aResumeAddsTheOutcomeToAResultOfAnEarlierReleaseThatIsNotExecutable` and `aResumeAddsTheOutcomeToTotalsOfAnEarlierReleaseThatAreNotExecutable`. The earlier builds show the symptom on their directories.
