# A full master that won an election blocked reads and failed open runs

Found by a model that tested the cluster on real processes.

## How it showed

One follower had no space for packs, and was elected. `list`, `fetch` and `status` failed with its full disk, and an open run made no progress until its deadline.

## Cause

The leader had to store a missing pack before it returned a blob. It gave way only after a failed write of a commit, which the driver never reached.

## Fix

A read returns the blob from the fetched pack even if that cannot be stored. Any failed write of a fetched pack ends the leadership, if both other masters have caught up and
have space. Otherwise no other leader could commit either, and this one goes on serving reads and deletions.

## Tests

`DiskFaultTest`: `leaderThatCannotStoreTheRepairOfAPackGivesWay` and `leaderThatCannotGiveWayReadsFromAnotherMasterWithoutStoring`.

## Cost

A leader that cannot store a pack fetches it again for each blob.
