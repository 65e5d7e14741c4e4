# Master recovery

## Problem

Raft assumes that a disk never forgets. If A and B commit a round, B is restored from a copy, and B and C elect a leader,
the round is lost. A master cannot tell a restored disk from a plain restart, so every start has to be treated as one.

## Options

1. **Plain Ratis.** With `RecoveryGuard` switched off, four of the nine tests in `MasterFailureTest` failed, the scenario
   above among them: the restored master and the lagging one elected a leader within 4 s.
2. **Rejoin under a new peer id, by a membership change.** Not built. It discards a good log at every restart, and a restart
   of all three has no quorum to change the membership, so it needs a second protocol.
3. **Keep the id, and filter the Raft messages.** Chosen. The starting master asks both others for their term and last
   entry, and behaves as if it had the highest of them. One rule covers an old disk, an empty disk, a restart of all three
   and the creation of the cluster.

Filtering votes is not enough. A restored master has also forgotten its term, so it could acknowledge the entries of a
deposed leader. It therefore follows no leader until it has the bounds.

### What it costs in availability

[master-exclusion.md](master-exclusion.md) later removed most of the waiting in the second and third rows.

| Situation | Plain Raft | With the guard |
|---|---|---|
| One master down | Runs | Runs |
| One master down for good, then another restarts | Runs | Waits for a third master, which may be empty, or for `--trust-disk` |
| Power loss, and only two return | Runs | Waits likewise |
| Restart of all three | Needs two | Needs the slowest: a leader after 7.5 s, about 6 s of which was the slowest JVM's start |

## Transport

`ratis-grpc` would need a second port, a second TLS configuration and a hook for the guard, and it applies Java
deserialization to the exceptions in error replies (`GrpcUtil`). A transport for Ratis is three calls, so they go through the
masters' own gRPC service instead. The default log appender does not pipeline, which does not matter at one entry per round.

## What Ratis 3.3.0 does not do

| Finding | How it was found | Remedy |
|---|---|---|
| A leader never lowers a follower's match index | Reading the source. Without the remedy, an emptied follower had not caught up after 60 s | Reset the match index ([master-exclusion.md](master-exclusion.md)) |
| The read index skips the heartbeats if that index was acknowledged before, so a paused leader can answer a stale read | Reading the source; not reproduced | Each read probes the peers for their term |
| A truncated log, or one without its snapshot, is not refused at start | Reading the source | A check at start; a single master also records its applied entry in a second file |
| A received snapshot is never fsynced | On real machines, see below | Fsync it in `pause()`, just before it replaces the log |

## Failures on real machines

Both had passed all tests on one machine.

**An empty snapshot after a power loss.** All three masters had been replaced in turn. Four to six minutes after the first two
replacements the power was cut. Those two came back with snapshots of 0 bytes, and had discarded the log before them. The
checksum reported both files and nothing was lost, but the cluster stayed down until the snapshot was copied by hand. With
the fix, three emptied masters and a power loss 16 s after the last recovered unaided. Killing processes cannot show this
bug, since the page cache survives, so no automated test covers it.

**A failover during a catch-up.** The leader was paused for 5 s, 10 s after another master had been restarted. Tasks ran
again only after 8.1 s and 8.6 s. The restarted master was still fetching packs one at a time, won the election, and then
waited for a fetch from the paused leader. Three changes were made together, so there is no figure for each alone:

- A failed probe cancels the transfers to that peer.
- A recovering master does not stand for election if a master that has caught up can win.
- Sixteen packs are fetched at a time. A restart with about 220 missed packs went from 10.0 s to 6.9 s.

The same sequence then took 2.6 s, 1.9 s and 1.4 s. In the second of these the restarted master was still catching up.

## Election timeout

It is 700-1,200 ms. A Ratis follower samples its timer once per timeout, so it notices a lost leader within 2.4 s, which
leaves room for one split vote inside the target of 5 s. Measured: a new leader after 1.1-1.8 s. The first dispatch followed
within 0.1 s on a master that had led before, and within 1.6 s on one whose driver code was still cold. No election happened
with all disks limited to 20 operations per second.
