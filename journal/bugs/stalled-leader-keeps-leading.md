# A leader whose file system stalled kept leading

Found by a model that tested disk faults. The file `committed` of [an earlier fix](restored-copy-beside-a-lagging-master.md) caused it.

## How it showed

The leader's file system was frozen between the write of an entry and its application. The only run committed nothing more, and the cluster was `healthy`.

## Cause

Applying an entry writes `committed`. Only a write of a pack or of a submitted command had a timeout.

## Fix

`WriteWatchdog` checks every write that holds up a leader or a candidate: a vote, an entry of the log, and the application of a committed entry. After 15 s without progress the master
closes its log. For a committed entry that is 5 s, unless a snapshot is being written or the other two cannot take over. A [reload](reload-waits-for-a-lost-master.md) is safe at any time.

## Test

`LogReloadTest.leaderThatCannotApplyAnEntryGivesWay`.
