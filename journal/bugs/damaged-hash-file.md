# A damaged hash file of a snapshot stopped a single master

Found by a model that tested disk faults.

## How it showed

The `.md5` file of a snapshot was overwritten with zeros. The master did not start again, although its snapshots and its log were intact.

## Cause

Ratis neither loads nor prunes any snapshot while one hash file is unreadable. [The earlier fix](empty-hash-file-stops-pruning.md) deleted only empty ones.

## Fix

Each start and each snapshot deletes the hash files that Ratis cannot parse. A start also rewrites that of the newest snapshot if it is wrong. The snapshot's own checksum still detects damage of its content.

## Tests

`LogFaultTest.singleMasterRewritesDamagedSnapshotHashFiles` and `runningMasterPrunesASnapshotWithAnEmptyHashFile`.
