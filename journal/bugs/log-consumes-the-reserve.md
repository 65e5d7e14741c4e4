# A log that had consumed the reserve blocked the next restart

Found by a model that tested [the reserve](full-member-blocks-a-restart.md).

## How it showed

A master on a full disk had released its reserve, and less than 2 MiB of it were left. After a restart of all masters there was no leader.

## Cause

It did not open its log below 2 MiB, and the other two needed the state of that log.

## Fix

While no master leads, it opens its log with 32 KiB free. That lets the others elect a leader, who excludes it if its next write fails.
With less it still blocked a restart, until [full-disk-restart.md](../full-disk-restart.md).

## Test

`DiskFaultTest.memberWhoseLogHasConsumedTheReserveBlocksNoRestart`.

## Cost

None.
