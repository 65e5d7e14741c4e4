# `fetch` turned an executable result of Ctrl-C into `cancelled`

- **Found by** a model that checked records of clients' requests, by reading.
- **Symptom.** After Ctrl-C in `solve`, a plain `fetch` kept `executable`, but one with a new `--max-gap` or an owed bound gave exit status 6.
- **Cause.** The rewrite took its stop from the cluster, which does not know who cancelled.
- **Fix.** It keeps the stored stop of a cancellation in the same round.
- **Test.** `ResultRetentionTest.aRewriteByAFetchKeepsTheOutcomeOfAnOwnCancellation`.
