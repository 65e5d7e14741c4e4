# One directory of another cluster replaced all runs

Found by a model that tested the operator's tools. A model that tested restores saw the variant with `--trust-disk`.

## How it showed

One master of three started with the data directory of a trial cluster. With a higher term it was elected, and the packs of all runs were erased
from both intact disks. With an equal term the masters diverged while `healthy`. Two empty masters with `--trust-disk` created a new cluster beside an intact third.

## Cause

A cluster had no identity. Raft matches entries by term and index, the guard took the foreign log for the newest, and each master removes the
packs of runs that its catalog lacks. `--trust-disk` set the guard's bounds even for an empty log.

## Fix

The leader commits a random id, and each master stores it in `cluster-id`. `ClusterIdentity` filters every probe reply, Raft request and upload.
`OriginVerifier` keeps a starting master without bounds until its directory is empty or matches that of another master.

### Argument

At most one disk is lost, old or foreign at a time.

1. A master without bounds neither votes, campaigns, follows nor removes packs. A foreign directory matches neither of the other two, so it gets none.
2. The others use a peer's log only if it has their id, or reports itself as verified. So the foreign log enters no bound.
3. They count a foreign peer as an empty log of term 0. That is what it would report had its disk been lost, so the argument in docs/durability.md holds unchanged.
   With one more empty disk they wait.
4. The id is committed before any master stores it, the first one in the log wins, and a master proposes a new one only if neither it nor a peer has one. So a cluster gets one id.

### Migration

The id travels in a field that release 0.3.0 ignores; a new operation would stop such a follower. That release drops the field from its snapshots,
so no id is created while one of its masters answers. Without an id, the evidence is a run's first pack under the same run number. It holds the
run's random id, and every release serves it.

| Rejected | Why |
|---|---|
| Accept any directory without an id | Every backup that exists today has none |
| Derive the id from the first log entry or the oldest run | Snapshots and deletions remove both, at different times on each master |
| Choose the id outside the log | A leader that stores one and crashes would return as foreign |

## Tests

`ClusterIdentityTest`, with data directories of all three releases. Rolling upgrades from each release were also run on real processes.

## Cost

One file, and new optional fields in the log and the protocol; the format version is unchanged. A start without ids takes one more probe interval.
A copy from before the upgrade whose runs are all forgotten cannot be told from a foreign one, and has to be emptied
([old-directories-outvote-the-current-one.md](old-directories-outvote-the-current-one.md)).
A master that still runs 0.3.0 or earlier does not check its own directory.
