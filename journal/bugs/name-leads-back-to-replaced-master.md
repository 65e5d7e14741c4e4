# A name that led back to a replaced master lost a commit

- **Found by** a model that read [the fix for one address with two processes](replaced-master-with-the-same-address.md).
- **Symptom.** The leader and the successor committed a round. The name then led the lagging third master back to the replaced one, which had kept running. Those two elected a leader without that round.
- **Cause.** The replaced master still counted itself as caught up, although another process had acknowledged entries as its member. Only a restart made a master ask what it may have forgotten.
- **Fix.** Probes and Raft requests name the directory that their sender has last reached. A master that finds another one there refuses the request, and recovers as after a restart.
- **Cost.** A master that has missed the replacement of a disk, and returns with its own directory, makes the new master reload its log once. If that one leads, there is an election. [The options](../replaced-masters.md#one-address-for-two-processes) say why.
- **Test.** `ReturnedMasterTest.runningMasterWhoseNameLeadsBackToItCountsAsAnOldDisk`.
