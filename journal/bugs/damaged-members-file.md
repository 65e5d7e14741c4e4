# A damaged list of members was trusted

Suspected by a model that read the code, and shown by one that tested the quorum.

## How it showed

A snapshot had replaced the last configuration in the log. With an empty `raft-meta.conf`, two masters that had excluded the third did not restart. With
one flipped bit in it and a truncated log on the same disk, that master formed a quorum with a lagging one, and an acknowledged run was lost.

## Cause

Ratis keeps the members in that file, without a checksum. It takes all three if the file is unreadable, and only logs a failed write. A changed id looked like an exclusion.

## Fix

At a start and in each scrub, the file must name a majority of the masters. Snapshots now hold the last configuration under their checksum, and the file must hold that one or a later one.
Otherwise the log counts as damaged, and is restored like any other. A snapshot of an earlier release allows only the first check. A single master deletes the file at its start, since its members never change.

The first version also scrubbed the file while a snapshot was being installed. In a soak on a loaded machine it replaced the logs of two followers that were catching up. The scrub now waits for the transfer.

The file is now [rebuilt at each start](intact-log-refused-for-its-members-file.md), and checked only if that is impossible.

## Tests

`LogFaultTest.logWithALegacySnapshotAndADamagedListOfMembersIsReplaced`, `listOfMembersIsNotJudgedDuringASlowSnapshotTransfer`, `singleMasterNeedsNoListOfMembers` and `damagedListOfMembersIsRebuiltFromTheSnapshot`.

## Cost

About 50 bytes per snapshot.
