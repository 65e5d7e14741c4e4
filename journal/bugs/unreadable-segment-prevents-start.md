# One unreadable segment prevented a master's start

Found by a model that tested disk faults.

## How it showed

With EIO on one segment the master exited with `Input/output error`, and named no file.

## Cause

The constructor of `PackStore` propagated the first error. Compaction likewise gave up a file at its first unreadable pack, and repeated that every second.

## Fix

An unreadable file costs only its own packs, which count as missing and are fetched. The status names the file. It is deleted only once no pack is missing, so a single master
keeps it. Compaction moves the readable packs and reports the others for repair.

## Tests

`DiskFaultTest`: `masterWithAnUnreadableSegmentStartsAndFetchesItsPacks` and `singleMasterNamesAnUnreadableSegmentAndKeepsIt`.
`PackStoreTest.compactionReportsThePacksOfATruncatedSegmentAndThenFreesIt`.

## Cost

None.
