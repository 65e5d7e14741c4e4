# Another team could read a run while it was being stored

- **Found by** a model that checked recorded histories of a cluster.
- **Symptom.** A client that polled the id of another team's run got its status or its whole input for 9 to 13 of 20 submissions.
- **Cause.** The access check passed for an absent run. The handler then looked the run up again, found it, and did not check its team.
- **Fix.** There is no separate check. Handlers get a run only from `RunAccess`, whose lookups take the caller and check the record that they return.
- **Test.** `AccessTest.runIsNeverAccessibleToAnotherTeamDuringItsSubmission`, for all seven calls that name a run.
- **Cost.** A cancellation takes one more linearizable read. A call for an absent run takes one less.
