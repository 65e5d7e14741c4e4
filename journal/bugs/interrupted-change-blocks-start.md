# `cluster start` failed for good after an interrupted `add-master`

- **Found by** a model that tested the operator's tools.
- **Symptom.** The leader completed the addition of two masters. The next `cluster start` started only the first three, which are too few of five.
- **Cause.** The file `cluster/masters` was a second list, which only the command updated, after the change.
- **Fix.** `cluster start` derives the file from the newest list in the data directories. It waits only for the masters that the leader lists.
- **Test.** `LocalClusterCommandTest.startFollowsAChangeWhoseCommandWasInterrupted`, `startDoesNotWaitForAMasterThatWasNeverAdded`.
