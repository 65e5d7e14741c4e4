# A running master did not notice a damaged pack header

Found by a model that tested the store.

## How it showed

One bit changed in the header of a pack in a segment. The master stayed `healthy`, and lacked the pack after its next start. A single master lost the run.

## Cause

The scrub read only the content of a pack, but a start finds a pack only by its header.

## Fix

Each check of a whole pack also compares its header. If only that is damaged, the master appends the pack again, and compaction deletes the old segment. This needs no other master. If the write fails, the pack counts as damaged.

## Tests

`PackStoreTest.damagedHeaderIsRewrittenBeforeARestartLosesItsPack`.

## Cost

One more read of 64 bytes for each checked pack.
