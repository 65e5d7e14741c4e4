# A failed listing deleted the log and all snapshots

Found by a model that tested the store.

## How it showed

`raft/` could not be listed during one start of a single master, or two calls of `stat` failed in a row. Every run was lost.

## Cause

Ratis takes an error of `File.listFiles` or `File.exists` for an absent directory. It then formats the storage at the same path, which clears it.

## Fix

The [checkpoint of a load](failed-stat-deletes-the-log.md) also covers the snapshots, the vote and the members.

## Tests

`LogFaultTest.singleMasterRestoresTheFilesThatALoadHasDeleted`.
