# A failed `resume` kept the initial placement of a cancelled run

Found by a model that tested how results are written again, by reading.

- **Symptom.** The run was cancelled before its search. A `resume` committed rounds and then failed, and the files stayed at round 0.
- **Cause.** Only the outcome decided whether a result is kept, and `cancelled` hides `not_searched`.
- **Fix.** The condition of `not_searched` decides, also for each cluster behind cancelled totals.
- **Tests.** `ResultRetentionTest.aFailureAfterNewRoundsReplacesACancelledResultWithoutASearch` and `FleetFailureTest.aFailedSearchOfOneClusterReplacesCancelledTotalsWithoutASearch`. Both failed before.
