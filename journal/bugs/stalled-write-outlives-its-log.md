# A stalled write outlived its log

Found by a model that read the store's code.

## How it showed

A leader whose write to the log stalled kept its term for 15 s, although the manual says 5 s. It then reloaded the log while that write was still pending, and could still change the files.

## Cause

The shorter timeout applied only to committed entries. When Ratis closes, it waits 3 s for its writer, and then frees the writer's buffer and releases the files.

## Fix

The timeout is 5 s once a follower has acknowledged the entry. The master then sends no more heartbeats, and closes Ratis only after the writer has ended. Ratis has no API for this, so `RatisInternals` uses private fields of the pinned version.

## Tests

`LogReloadTest.leaderWhoseLogWriteStallsGivesWayAndReloadsOnlyAfterThatWrite`.

## Cost

The master stays `failed` until the write ends.
