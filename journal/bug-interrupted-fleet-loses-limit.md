# The `resume` of a killed solve of several clusters removed `--max-rounds`

Found by a model that tested plans and result files.

- **Symptom.** A cluster that had reached the limit before the kill ran 30 rounds instead of 2.
- **Cause.** A limit at which a run has stopped is removed, and each cluster decided that alone.
- **Fix.** Limits on rounds and worker-seconds stay until totals exist in which no cluster was interrupted or has failed.
- **Test.** `FleetFailureTest.aLimitOnRoundsIsRemovedOnlyAfterAllClustersHaveStopped`, which failed before.
- **Cost.** After a crash during the replacement of the totals, it takes one more `resume` to remove the limit.
