# The snapshot of a deposed leader reverted a follower's members

Found by reading, by a model that tested the masters' terms. It was reproduced by sending requests to one master, and not on a whole cluster.

## How it showed

A follower's log ended in the exclusion of master 0. A delayed snapshot of master 0, from an earlier term, was rejected, but the follower then counted master 0 as a member again.
The argument for [restarts without the third master](../master-exclusion.md) rules out just such a quorum.

## Cause

Ratis 3.3.0 adopts the configuration in a snapshot request whatever it replies, and discards all later ones.

## Fix

A request below the follower's term fails before it reaches Ratis.

### Argument

A failed request is a lost message, and its sender learns the term from its next probe. The check and the installation hold the lock of [all requests of leaders](slow-follower-acknowledges-unwritten-entries.md),
so no later leader can append a configuration between them. A vote can still raise the term there, which has the effect of a request that arrived just before that vote.

## Test

`FollowerRequestTest.snapshotOfADeposedLeaderChangesNoMembers`.
