# `delete DIR` reported runs as deleted that the cluster never had

- **Found by** a model that reproduced suspected faults.
- **Symptom.** After a `solve` of two clusters during an outage, `delete` printed "is deleted" twice, and `resume` then created both runs.
- **Cause.** `DeleteCommand` printed the line for every run of the directory, although it tolerates a missing one.
- **Fix.** It prints "is not on the cluster" for such a run. `resume` still submits it, as it does for any run that was never submitted.
- **Test.** `ClusterClaimTest.deleteReportsNoDeletionOfARunThatTheClusterLacks`.
- **Cost.** None.
