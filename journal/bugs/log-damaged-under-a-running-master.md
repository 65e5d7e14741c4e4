# Damage to the log of a running master went unnoticed

A model that tested replication found the damaged snapshot. One that tested disk faults suspected the same for the log.

## How it showed

One bit of the leader's snapshot flipped. A follower that needed it rejected it four times a second, kept every copy, and never caught up. A master whose log
files were deleted stayed `healthy`, so a second such fault and a restart would have left two empty logs.

## Cause

Ratis serves the log from memory, and the files were read only at a start.

## Fix

`LogScrubber` reads the snapshot, the committed entries after it and `raft-meta`. Ratis renames and deletes these files at any time, so a failed pass counts only if
their names did not change during it. The master then reports the file. If the next pass finds the same damage, it replaces its log as it would at a start, provided
that another master has caught up and holds every committed entry. Of two damaged masters the one with the lower index goes first. A single master only reports.

A follower deletes the files of earlier transfers when a new one begins.

## Tests

`LogFaultTest`: `runningFollowerRestoresItsLog`, `followerCatchesUpAlthoughTheLeadersSnapshotIsDamaged` and `runningSingleMasterNamesItsDamagedLog`.

## Cost

Each master reads about 1 MiB per second when idle, and up to about 4 MiB, usually from the page cache. Damage that the cache hides is found once the file is evicted.
A leader with a damaged log causes one failover.
