# The result waited for the slow output of a better round, and for no signal

- **Found by** a model that measured 100,000 VMs under short deadlines.
- **Symptom.** The result came after 48 s of 40. After SIGTERM, 82,000 VMs took 29 s to their result.
- **Cause.** The staged result replaced only an equal one, and ordering a new incumbent's moves has no timeout. The driver's merge and the client's repair ignored a cancellation.
- **Fix.** The staged result is published whenever the last one is late. Its `cause` says that `resume` delivers a later round. A cancellation interrupts the merge, and a signal ends the repair after 2 s.
- **Test.** `StagedResultTest.aBetterRoundWhoseOutputIsSlowerThanTheStagedOneIsOnTime` and `FirstResultTest.aCancellationEndsAMergeAndDiscardsItsRound`.
- **Cost.** Such a result is not that of the last committed round. After a signal, a large plan may have more moves, and so exit status 5.
