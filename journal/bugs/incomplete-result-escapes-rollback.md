# A cluster without `result.json` escaped the rollback

- **Found by** a model that tested commands on several clusters.
- **Symptom.** A failed `fetch DIR` said that all clusters keep their results, but had replaced the tables of that one.
- **Cause.** Only clusters with a `result.json` were deferred.
- **Fix.** `result.pb` counts too.
- **Test.** `FleetFailureTest.aClusterWhoseReplacementWasInterruptedIsPartOfTheRollback`.
