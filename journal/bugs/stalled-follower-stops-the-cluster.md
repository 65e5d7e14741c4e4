# A stalled follower and a restart of another master stopped the cluster

Found by a model that tested elections. One follower's file system was frozen, and it still answered probes as a master that had caught up.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart of the leader, nobody was elected | A master that has not caught up left every election to the other two | It withholds its vote for only six requests after it last heard from a leader |
| After a restart of the other follower, nothing was committed | The leader had begun to exclude it, after which every commit needs the stalled one | The leader first commits a command without effect, and then checks that the master is still absent |
| The stalled master gained two threads per second | Each pre-vote waited for the write of `term`, since [the fix for slow disks](slow-disks-elect-no-leader.md) | A pre-vote fails while that write is pending |

## Argument

The abstention only prefers a leader that holds the packs. It already ended whenever one peer missed a probe, and the bounds on the term and the log apply as before. The command
deletes run number -1, which changes no state in any release. It only delays an exclusion, on whose time [no safety property depends](../master-exclusion.md).

A timeout that closes the stalled follower's log was rejected. Without a leader nobody could exclude it, and a restarting master needs the state of that log.

## What stayed open

If the stalled follower's log is as new as that of the restarted master, and the third master lags, nobody is elected until the stall ends. The first form of this fix let the restarted
master stand in that case. A model that tested it found that such a master then led, and answered nothing, until it had restored all its packs. A [later fix](restoring-leader-blocks-the-cluster.md) covers both.

## Tests

`StalledFollowerTest` and `RecoveryGuardTest.stopsAbstainingWithinItsBoundsWhileNoLeaderIsElected`. `StalledPreVoteTest` counts the threads that received pre-votes block.

## Cost

Each exclusion takes one more commit.
