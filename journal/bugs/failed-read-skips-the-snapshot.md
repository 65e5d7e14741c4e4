# One failed read made a master skip its snapshot

Found by a model that tested the store.

## How it showed

One `open` of a snapshot's hash file failed with EIO during a start. The master reported no problem, forgot every run in the snapshot and deleted their packs.
A single master lost them for good. One of three diverged, and denied the runs once it led.

## Cause

`SimpleStateMachineStorage.loadLatestSnapshot` of Ratis returns null after an I/O error, which the state machine took for the absence of a snapshot.
Ratis had found the snapshot in an earlier call, and so applied only the entries after it.

## Fix

The state machine now applies only the entry that follows its last applied one, and fails the log otherwise. No error can therefore leave a gap in the state.
It also lists and reads the snapshot itself, at a start and after a transfer, by calls that report their errors.

Ratis likewise ignores an error in reading `raft-meta.conf`, and then takes all masters for members. A load now fails if it ends with an older configuration than that file holds.

A master of an earlier release that has already diverged is not detected.

## Tests

`SnapshotFaultTest.snapshotIsLoadedAfterAFailedReadOfItsHashFile`, `receivedSnapshotIsLoadedAfterAFailedReadOfItsHashFile`, `entryIsNotAppliedWithoutItsPredecessor`, and `LogFaultTest.loadThatMissesTheStoredMembersFails`.

## Cost

Each load reads the snapshot once more, to compute its hash.
