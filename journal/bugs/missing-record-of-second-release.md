# A result of 0.2.0 without `result.pb` was not repaired

- **Found by** a model that tested how results are written again.
- **Symptom.** `resume` exited with 0, and `verify` failed.
- **Cause.** Every `result.json` without an `outcome` was read as one of 0.1.0.
- **Fix.** Ordered moves also identify a later release.
- **Test.** `ResultRetentionTest.aMissingRecordOfAnEarlierReleaseChangesNoTable`.
