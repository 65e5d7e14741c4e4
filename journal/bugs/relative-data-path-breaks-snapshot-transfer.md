# A relative data directory broke the transfer of a snapshot

Found by a model that tested the store. No release had the bug.

## How it showed

A master with a relative `--data` received a snapshot and later became the leader. A follower with an empty disk then did not catch up.

## Cause

Since the fix of [a failed read of a snapshot](failed-read-skips-the-snapshot.md), the state machine finds the snapshot itself, and gave Ratis a path that began with `--data`.
Ratis shortens only an absolute path to `sm/snapshot.TERM_INDEX`. It sends a relative one unchanged, so the follower stored the file in the wrong directory.

## Fix

A loaded snapshot gets its path from Ratis, as a newly written one does. This costs nothing.

## Test

`SnapshotFaultTest.receivedSnapshotHasAnAbsolutePathInARelativeDataDirectory`.
