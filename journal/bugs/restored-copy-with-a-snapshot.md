# A restored copy of a cluster was not recognized after a snapshot

Found by a model that tested the fix for [a directory of a restored copy](directory-of-a-restored-copy.md).

## How it showed

A trial cluster that was started from a backup ran until a snapshot replaced its log. One of its directories then started in the original cluster, which
was in the same term. It was elected, and the run that the original had stored since the backup was erased.

## Cause

No entry was left to compare, and a missing run counted only against a log with a higher term than the others'.

## Fix

A missing run also counts if the log's snapshot covers the last entries of both other masters. A snapshot holds only committed entries, so within one
cluster this takes an old disk and a run that was never committed. That is not impossible, so all three wait, and the master names its directory.
A snapshot that may have dropped a tombstone proves nothing, and is not judged.

## Test

`LogHistoriesTest`.

## Cost

The cluster had no leader until that directory was moved away. Since [a later fix](restored-copy-beside-a-lagging-master.md) the other two continue.
