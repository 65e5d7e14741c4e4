# A follower whose fsync kept failing discarded its intact log

Found by a model that followed a lead on such a follower, with `strace` on a real master.

## How it showed

The other two continued. The follower renamed its log to `raft-damaged-*`, and created another such directory every 3 s.

## Cause

Loading a log includes an fsync, and its failure counted as damage. The check that the disk is writable only created an empty file.

## Fix

That check now writes and syncs the file. It precedes each load, and each replacement of a log that has failed to load.

If only `fdatasync` fails, the log loads, and the leader repeats the readmission every few seconds. That was left: runs were stored throughout, and the leader could restart.

## Test

`LogFaultTest.failingFsyncDiscardsNoLog`.

## Cost

One fsync per start.
