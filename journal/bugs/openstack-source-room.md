# OpenStack: a move started before the previous one had released its room

Found by a model that compared the drivers with the sources of their platforms.

## How it showed

On full hosts the scheduler rejected the dependent move, and its VM was pinned.

## Cause

A move ended with the server's task state, and Nova deletes the allocation on the source later.

## Fix

A move also awaits the end of its migration's allocation, for at most five minutes.

## Tests

`OpenStackDriverTest.migrationEndsOnceItsSourceHasRoomAgain`.
