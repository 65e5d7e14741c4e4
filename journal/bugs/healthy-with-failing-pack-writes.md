# The cluster was healthy while a follower could store no pack

Found by a model that tested disk faults.

## How it showed

With EIO on each fsync of its `packs` directory, a follower held no pack of a new run and reported no problem. Each retry left an empty segment.

## Cause

The status checked only the free space, and whether the master had caught up once.

## Fix

The status has the number of missing packs and the last error of their repair, which names the file ([lost-packs-stay-unrepaired.md](lost-packs-stay-unrepaired.md)).
A failed upload needs no record of its own: if its pack is committed, it is missing. Compaction deletes a segment whose first write failed.

## Test

`ReplicaHealthTest.followerThatCannotWritePacksReportsTheError`.

## Cost

None.
