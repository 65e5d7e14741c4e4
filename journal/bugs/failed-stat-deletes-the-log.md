# One failed `stat` deleted the open log segment

Found by a model that tested the store.

## How it showed

One `stat` failed with EIO while a single master started or reloaded its log. The intact open segment was deleted, and its runs were lost for good.

## Cause

Ratis deletes an open segment whose `File.length()` is 0, which is also the result after an error.

## Fix

A load is now a transaction. `LogCheckpoint` keeps hard links to the log's files until Ratis has loaded the last intact entry in them. A load that fails, or that a crash interrupts, is undone from those links.

The checkpoint is named after that entry. It is ignored once a later entry has been applied, which only an earlier release can do without removing it.

## Failed attempts

The first version covered only a single master, and relied on `applied` to notice the loss. The same error on all three masters, or on a master without that file, still lost commits.
The second discarded an intact log if no link could be created for 60 s, which a model found in a review (`LogFaultTest.failedCheckpointDiscardsNoLog`).

## Tests

`LogFaultTest.singleMasterRestoresTheFilesThatALoadHasDeleted`, `loadThatDeletesTheOpenSegmentOfEachMasterLosesNoCommit` and `singleMasterIgnoresACheckpointThatPrecedesACommit`.

## Cost

Each load takes two more calls of `fsync`. A master's file system must support hard links, as that of an output directory already does.
