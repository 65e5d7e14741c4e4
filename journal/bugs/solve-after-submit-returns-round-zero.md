# `solve()` of a submitted run returned round 0 after its deadline

- **Found by** a model that checked records of requests.
- **Symptom.** A Java program submitted four runs and solved them in turn. Each `solve()` after the deadline gave `cluster_unreachable` and 17 hosts, while the cluster had the optimum of 15.
- **Cause.** Only an opened run got time to collect its rounds late. A created one was assumed to have none.
- **Fix.** A run that has been submitted collects like an opened one, but still sends no resume, which would undo a cancellation.
- **Test.** `CollectedResultTest.aSubmittedRunThatIsSolvedAfterItsDeadlineHasTheStopOfItsCluster`.
- **Cost.** In an outage, that call returns 4 s later.
