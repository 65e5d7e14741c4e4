# A snapshot blocked the readmission of a slow follower

Found by a model that tested the masters.

## How it showed

Once the log had a snapshot, a restarted follower was not readmitted if its link had 10 Mbit/s and the snapshot 7 MB, or if its fsync took 0.8 s.

## Cause

Ratis sends its snapshot at each readmission, in chunks of up to 16 MiB, and each call has 5 s. Even a follower that held the snapshot adopted the leader's members, which excluded it, and made three fsyncs.
It got no heartbeat meanwhile, so an election became due, at which Ratis stops an excluded master.

## Fix

A chunk has at most 256 KiB, like an append, and only the last one carries the members. A follower that has loaded its log with that snapshot or a later one ignores those members, and writes nothing.

## Argument

1. A follower of any release adopts the members only with the last chunk, as it did with the only one.
2. A loaded snapshot is committed, so Ratis installs none that it covers. The load has made its name durable.
3. That snapshot holds its members, and the log holds every later change. So the follower's members are those of its log, as Raft requires and as in a readmission without a snapshot. A snapshot of an earlier release that lacks the members is handled as before.
4. The term is still checked and stored first.

## Tests

`SnapshotFaultTest.largeSnapshotIsSentInSmallChunks` and `LogTruncationTest.snapshotThatWasLoadedIsAcknowledgedWithoutAWriteOrATruncation`.

## Cost

One round trip per 256 KiB of a snapshot.
