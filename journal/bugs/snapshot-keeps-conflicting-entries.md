# A received snapshot left conflicting entries in the log

Found by a model that read Ratis while it fixed [a crash during an installation](crash-during-snapshot-installation.md).

## How it showed

Only in a test with three masters in one process. A former leader had uncommitted entries on both sides of the index of a snapshot that it then received.
It caught up, but its log kept the uncommitted entries up to that index. By reading, it would send them as the leader to a master with an old or empty disk, which would apply them.

## Cause

Raft discards a log that conflicts with a snapshot. Ratis discards only segments that end within the snapshot, and the next append truncates only the entries after it.

## Fix

A follower whose entry at the snapshot's index has another term truncates its log there before the installation. That entry and its successors were never committed.
The remaining segments then end within the snapshot, so Ratis or the next load deletes them.

## Failed attempts

The first test forged entries without the leader's id, so the master was rejected as a restored copy. The second also passed without the fix.

## Test

`LogFaultTest.receivedSnapshotReplacesConflictingEntries`.

## Cost

One truncation, only after a conflict.
