# One failed `stat` made a master forget its term and vote

Found by a model that failed each file call of a start in turn.

## How it showed

A `stat` of `raft-meta` failed with EIO. The single master started, but did not lead until its next start.

## Cause

Ratis takes that error for an absent file, and starts in term 0 without a vote.

## Fix

A load that ends below the stored term fails, and [is undone](failed-stat-deletes-the-log.md).

## Tests

`LogFaultTest.loadThatMissesTheStoredTermFails`.
