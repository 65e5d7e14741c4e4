# The `resume` of a killed solve of several clusters removed `--max-rounds`

Found by a model that tested plans and result files.

- **Symptom.** A cluster that had reached the limit before the kill ran 30 rounds instead of 2.
- **Cause.** A limit at which a run has stopped is removed, and each cluster decided that alone.
- **Fix.** Limits on rounds and worker-seconds stay until every cluster has ended without an interruption or failure.
- **Test.** `FleetFailureTest.aLimitOnRoundsIsRemovedOnlyAfterAllClustersHaveStopped`, which failed before.
- **Failed attempt.** Requiring totals for that. A model that tested it got no search after their loss (`aLimitThatAllClustersHaveReachedIsRemovedWithoutTotals`).
