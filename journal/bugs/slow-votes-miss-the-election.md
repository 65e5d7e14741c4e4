# Slow votes missed every election

Found by a model that tested the store.

## How it showed

If an `fsync` took over about 1.1 s on each master that could vote, no leader was elected. [An earlier fix](slow-disks-elect-no-leader.md) had covered only faster disks.

## Cause

Ratis discards a vote that arrives after the election timeout of at most 1.2 s.

## Fix

After a slow reply from a master that answers probes, a candidate waits 5 s for votes. Followers keep their timeout, so they notice a lost leader as fast as before. No safety rule of Raft depends on a timeout, and reads use no lease.

## Tests

`SlowVoteTest`.

## Cost

Beside a stalled master a failed election can take 5 s. A vote that takes longer than that still elects nobody.
