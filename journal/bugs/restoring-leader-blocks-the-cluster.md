# A restoring master either blocked the cluster or never stood

Found by a model that tested the store.

## How it showed

The leader restarted while one follower's disk was stalled and the other follower lagged. No leader was elected until the stall ended. A master that was elected while it restored its packs served nothing until it had them all.

## Cause

A restarted master left the election to any peer with its log, and a probe does not show that this peer is stalled. Once elected, it never gave way.

## Fix

It stands after about 12 s without a leader. If it is still restoring packs 2 s after a master that is not restoring has received its whole log, it ends its term. The rules for votes and the bounds of a restarted master are unchanged.

## Failed attempts

Letting it stand after 3 s, without ending its term, made a cluster unavailable for the whole restore of a disk. That was undone.

## Tests

`StalledCandidateTest`, `StalledFollowerTest.restartedLeaderIsElectedIfTheOtherFollowerLags` and `BlockedLeaderTest.restoringMasterWithTheNewestLogGivesWayOnceAnotherHasThatLog`.
