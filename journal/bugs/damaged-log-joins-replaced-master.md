# A master with a damaged log joined a replaced master

Found by a model that tried to break [the rules for replaced masters](../replaced-masters.md), before their release.

## How it showed

After a replacement, one bit of a master's log flipped. That master started with its former `--cluster` while the third was paused, elected the replaced master, and confirmed a run that the cluster lacked. With its file `member` damaged too, and after a change of the members, that also happened with the correct `--cluster`.

## Cause

The directory keeps `lock` and `member` when its log is discarded, so it was neither new nor a copy. It had recorded the successor, but a record counted only beside a newer log.

## Fix

For a start with the only other member, a confirmed directory's own record counts whatever its log is. With neither a log nor a record, it waits for the excluded master.

The record can be false, if the disk is an image from before a replacement. That master then waits too. So does a master with a damaged log beside one of 0.8.0, which has no directory id.

## Tests

`ReturnedMasterTest.replacedMasterIsNotTheOnlyWitness` with a damaged log, with and without the file `member`.
