# One failed append blocked a follower

Found by a model that read the store's code.

## How it showed

After one append had failed in memory, or a full heap had ended the thread that writes the log, a follower stored no further entry until its restart. This was shown in one process.

## Cause

Ratis chains each append to the result of the previous one, and does not notice the end of its writer.

## Fix

Both now count as a failure of the log, so the master reloads it.

## Tests

`FollowerRequestTest.failedAppendEndsTheNode`, `refusedRequestDoesNotEndTheNode` and `LogReloadTest.followerWhoseLogWriterRunsOutOfMemoryCatchesUp`.
