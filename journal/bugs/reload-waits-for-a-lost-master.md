# A master that reloaded its log waited for a lost one

Found by a model that tested elections on full disks.

## How it showed

The leader was killed while a follower's disk was full. That follower failed a write and reloaded its log, and no leader was elected even after the space was freed.
The same happened if one master was lost while another replaced its damaged log, so that the exclusion never began.

## Cause

Each load had a new `RecoveryGuard`, which treats the disk as an old copy until every member has answered.

## Fix

A guard records the highest term that it admits, and the newest entry that the master acknowledges or, as the leader, has acknowledged by a follower. It passes both on, with
its own bounds, to the next guard of the process. They take effect once one other master has answered a probe.

| Rejected | Why |
|---|---|
| Trust the disk after a reload | The failure may have cost it entries, or the log may have been replaced |
| Keep only the bounds of the start | They lack everything that the master has done since |
| Take the last entry in the memory of Ratis | Its write may be the one that failed, so that no log ever reaches the bound |

### Argument

Bounds must cover each term in which the master has voted or followed a leader, and each entry whose commit has counted its log.

1. The first guard's bounds cover the time before the process, as [before](../master-recovery.md).
2. Every vote, candidacy and request of a leader passes the guard before it has an effect on another master, so the guard has each later term.
3. Every quorum has two masters, so each commit follows a successful reply to appended entries. That reply passes the follower's guard before it leaves, and the leader's before
   Ratis sees it. A snapshot holds only entries that are already committed.
4. `revokeBounds` reads the bounds and closes the guard in one step. A reply that is still on its way then fails, and counts for nothing.
5. None of this depends on the disk, so the bounds also hold for a truncated, old or empty log. The rules for a master with bounds are unchanged, and it has to catch up again.

A restarted process has no such memory, and [still waits](../master-exclusion.md#what-cannot-be-had): `ReloadWithoutLeaderTest`, an expected failure.

## Tests

`LogReloadTest` and `RecoveryGuardTest.revokedBoundsCoverEachVoteAndAcknowledgedEntry`.
