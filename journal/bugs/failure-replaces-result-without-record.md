# A failure replaced a result that lacked `result.pb` or `result.json`

- **Found by** a model that tested how results are written again.
- **Symptom.** A `resume` with wrong credentials wrote `failed` over an executable result. For `result.pb`, the fix in `missing-result-record.md` introduced this.
- **Cause.** The decision to keep a result required both files.
- **Fix.** Either file suffices.
- **Test.** `ResultRetentionTest.aFailureWithoutANewRoundKeepsTheResult`.
- **Cost.** Only a successful command restores the missing file.
