# An unchecked bound was called optimal

- **Found by** a model that read the records of release 0.8.0.
- **Symptom.** `status` and `stop_reason` were `optimal` beside `proof_check: owed`. The report said "proven optimal", and `--max-hosts` could answer a proven no.
- **Cause.** Every claim followed from the stated bound, whatever its verdict.
- **Fix.** [A claim needs a passed check](../faulty-workers.md#a-bound-without-a-verdict).
- **Tests.** The tests of an owed check in `ResultWithoutTimeTest`, and `RunSummaryTest.aClusterCallsNoBoundProven`.
