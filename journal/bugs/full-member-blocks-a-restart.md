# One master without space for its log left the cluster without a leader

Found twice by a model that tested the quorum under overlapping faults.

## How it showed

A follower's disk was full, and the leader restarted. Or the leader had 8 MiB free, and gave way when an excluded follower returned. In both cases
there was no leader until somebody freed space, although two disks had plenty.

## Cause

Below 16 MiB a master did not open its log again. While it is a member, a restarting master needs the state of that log, and a quorum of two needs its vote.

## Fix

While no other master leads, one of three opens its log with 2 MiB free. It keeps a file `reserve` of 4 MiB, which it deletes if that is necessary, and creates again once
the disk has space. It then acts like any member that can store no packs, so the rules for votes and quorums are unchanged. A log that fails to load
is still not replaced below 16 MiB.

Counting the full master as an empty disk was rejected: with an old disk on the restarting master, that would lose commits.

Another program that keeps writing can take the released space first. The master then counts as lost until there is space.

## Test

`DiskFaultTest.memberWithoutSpaceForItsLogBlocksNoRestart`.

## Cost

4 MiB on each of three masters.
