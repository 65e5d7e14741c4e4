# A killed `fetch` turned the result of Ctrl-C into `cancelled`

- **Found by** a model that tested how results are written again.
- **Symptom.** The next `fetch` exited with 6, although `solve` had exited with 0.
- **Cause.** It read the stored stop only from complete files, and a replacement deletes `result.json` first.
- **Fix.** The stop is read from whichever of `result.pb` and `result.json` exists.
- **Test.** `ResultRetentionTest.aRewriteByAFetchKeepsTheOutcomeOfAnOwnCancellation`.
