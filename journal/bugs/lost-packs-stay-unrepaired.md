# Lost packs stayed unrepaired while the cluster was healthy

Found by a model that tested disk faults.

## How it showed

Segments were deleted or truncated under a running follower, or bits were flipped on a stopped one. The status was `healthy` before any repair,
so three such faults in a row lost a run.

## Cause

A master trusted its table in memory. Only the scrub read the files, at 128 packs per second and after the master had reported health. A
failed repair restarted the scrub, and a pack without any copy was only logged.

## Fix

Every failed read marks its pack as damaged in `PackStore`, whether it came from the scrub, a peer or a compaction. `FileVersions` compares each
file's length, time and inode twice a second, and a changed file is read. `PackMaintenance` keeps one set of missing packs, which drives both the
repair and the status. The first scrub runs at full speed, and the master reports a problem until it ends.

A pack that only an excluded master may hold delays no restart. It is reported, and requested again every 2 s.

## Tests

`ReplicaHealthTest`: `runningFollowerReportsAndRepairsPacksThatNobodyReads`, `restartedMasterReportsAProblemUntilItHasRepairedItsOldestSegment`,
`packWithoutACopyIsReportedUntilItsRunIsDeleted` and `packThatOnlyTheExcludedMasterHoldsBlocksNoRestart`.

## Cost

After a start a master is `degraded` for as long as it takes to read its packs, and that read competes with commits. Damage that changes no
attribute of a file is still found only by a read or the six-hourly scrub.
