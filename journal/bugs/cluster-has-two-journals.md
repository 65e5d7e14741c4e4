# A cluster could have two journals

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** `apply` on the directory of one cluster repeated a plan that `apply` on the whole directory had completed.
- **Cause.** The journal is below the directory of the argument, and neither knew the other.
- **Fix.** The directory that has begun a cluster is the only one that continues it. The other names that directory.
- **Tests.** `ApprovedGoalsTest.aClusterThatTheWholeDirectoryHasBegunIsRefusedAlone` and `theWholeDirectoryDoesNotRepeatAClusterThatWasAppliedAlone`.
