# An intact log was discarded for its list of members

Found twice by a model that tested [the check of that file](damaged-members-file.md), before it was released.

## How it showed

A member's disk was full when the members changed. That master closed its intact log, and a quorum of two lost its leader. Or all masters crashed just after
a follower had installed a snapshot, and one lost its disk: the follower refused its log, and no leader was elected.

## Cause

Ratis renames its temporary file over `raft-meta.conf` even if the write has failed, and it writes that file only after it has installed a snapshot. The check
took both states for damage of the log.

## Fix

The file is derived data, so each start rebuilds it from files that have checksums. Without a snapshot it is deleted, since the log has every configuration.
Otherwise it gets the snapshot's configuration, and Ratis applies the later ones of the log. A snapshot of 0.3.0 or earlier has none, so the last committed one
in the log is used. Only if there is none either is the file checked, at a start and in a scrub.

A running log is not replaced while its disk has no space for a new one. The same failed write can leave a snapshot's `.md5` file empty, for which Ratis ignores
every snapshot. A start deletes such a file.

## Tests

In `LogFaultTest`: `damagedListOfMembersIsRebuiltFromTheSnapshot`, `outdatedListOfMembersIsRebuiltFromTheSnapshot`, `emptyListOfMembersIsRebuiltFromTheLog`,
`runningLogIsReplacedOnlyOnceTheDiskHasSpace` and `singleMasterRestartsWithEmptySnapshotHashFiles`.

## Cost

One of three masters reads its snapshot twice at a start, and writes one small file.
