# One failed deletion of an obsolete segment made the log unloadable

Found by a model that tested the store.

## How it showed

One `unlink` failed with EIO after a snapshot, and the next purge succeeded. The master reported no problem, but its next start, or that of its backup, ended with `Found a gap between logs`.

## Cause

Ratis ignores an error in a purge and forgets the segment, but requires contiguous segments at a load.

## Fix

A load first deletes the segments that the snapshot replaces, as after [a crash during an installation](crash-during-snapshot-installation.md), at the same cost.
Until then the file takes up to 1 MiB.

## Test

`SnapshotFaultTest.singleMasterRestartsAfterAFailedPurge`.
