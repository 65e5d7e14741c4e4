# A follower that crashed while it installed a snapshot never rejoined

Found by a model that tested the store.

## How it showed

A follower was killed just after the leader's snapshot had appeared in its directory. Every later append failed with `gap between entries`, also after restarts.
The loss of another master then stopped the cluster.

## Cause

Ratis publishes the snapshot before it closes the open segment. A load purges only closed segments, so the old one stayed open, and ended before the snapshot.

## Fix

Before Ratis loads the log, `LogStorage` makes the snapshot's name durable and deletes the segments that the snapshot replaces. A failed load restores them.

A crash slightly earlier, after Ratis has renamed the directory of the old snapshots, made the follower discard its intact log. A load now undoes that rename.

## Tests

`SnapshotFaultTest.followerCatchesUpAfterACrashDuringASnapshotInstallation` and `followerKeepsItsLogAfterACrashBetweenTheRenamesOfAnInstallation`.

## Cost

Each load reads the open segment up to twice more, and takes two calls of `fsync` per obsolete segment.
