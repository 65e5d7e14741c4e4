# One false claim ended the night for good

- **Found by** a model that read the records of release 0.8.0.
- **Symptom.** After a worker had closed a subtree without searching it, the run had exit status 1, and `resume`, `verify` and `apply` refused its valid plan.
- **Cause.** A refuted bound counted as a failed run, and no round could take a claim back.
- **Fix.** The plan is executable with the arithmetic bound, and [a revocation repeats the search](../faulty-workers.md#a-false-claim-in-the-search).
- **Tests.** `FaultyWorkerTest`, and the tests of a false optimum in `ResultCheckTest`.
