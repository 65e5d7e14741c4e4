# A failed write of a term or a vote stopped a master

The first two rows were found by reading, by models that tested and fixed [the empty vote file](empty-vote-file.md), and the third by the model that reproduced them.
A model that tested disk faults also saw the third, on both members of a quorum of two whose disks had been full.

| How it showed | Cause | Fix |
|---|---|---|
| A follower that could not write `term` refused every vote and entry of a new term, and its status named no cause | The error went only to the caller | It counts as a failure of the storage, so the master reports it, can be excluded, and reloads its log |
| A single master whose election had emptied `raft-meta` never started again | It has no file `term` | It takes the highest term in its log and snapshot |
| A candidate that had once failed to write `raft-meta` never stood again. If its log was the newest and the leader was lost, nobody was elected | The election thread of Ratis ends, and the role stays | `WriteWatchdog` reloads the log of a candidate that has asked for no vote for 15 s |

## Argument

A [reload](reload-waits-for-a-lost-master.md) is safe at any time. A single master shares its votes with nobody, and it leads only after it has committed an entry of its term. So no term
above those of its log has had an effect.

A candidate's own failed write of `term` is still not recorded, since Ratis interrupts that thread when an election ends. The next request of another master reports the fault.

## Tests

`LogReloadTest.failedWriteOfTheTermIsReported` and `candidateWhoseVoteWasNotWrittenStandsAgain`, and `LogFaultTest.singleMasterRestartsWithAnEmptyVoteFile`.
