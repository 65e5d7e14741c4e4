# Restarting without the third master

## Problem

The guard of [master-recovery.md](master-recovery.md) makes a starting master hear from both others. With one master lost, or
so full that it could not open its log, the restart of a second one stopped the cluster until an operator came.

## What cannot be had

B starts and hears only from A. Either B's disk is intact and C just died, or A was cut off, B and C committed a round, C died
and B was restored from a copy. A's disk, B's disk and all messages are the same in both cases. So A and B must have agreed on
something after C fell silent and before B stopped, and a window in which the second failure stops the cluster remains.

Refused connections to C look like proof that C was down all along. They are not: a firewall that rejects gives the same error.

The agreement has a price too. Once A and B may restart without C, B and C must not commit without A, since an old copy of B
would still show the agreement.

## Options

1. **A pact in a file on A and B, outside the log.** Designed, not built. It needs a two-phase handshake to start and to end,
   and a stale pact on an old disk outlives the catch-up, because no log entry overwrites it.
2. **A command in the catalog, enforced by the transport.** Not built. A restarted master does not know whether the command was
   committed, and an isolated leader appends exactly such a command. Release 0.1.0 would also skip it silently.
3. **A Raft membership change to {A, B}.** Chosen. Ratis enforces it, and the final entry of a joint consensus exists only if the
   joint entry was committed, so its presence in a log is proof enough.

## Safety argument

Assume that at most one disk is old or empty at a time. B takes its bounds (highest term, newest entry) from A and itself if the
newer of their two logs ends in the stable configuration {A, B}.

- That entry follows a committed joint entry. Every later leader holds the joint entry, so every later quorum contains A and B.
- Readmitting C is a joint consensus whose old side is {A, B}. If it had been committed, the intact disk would hold it, in a log newer
  than any that ends in this exclusion.
- So the intact disk has seen every later term with a leader and every commit. Earlier commits precede the entry in its log.
  If the intact disk is B's, B has forgotten nothing. If it is A's, the bounds cover what B forgot.

Any two quorums of any of these configurations have two of three members and intersect, so Raft's own safety and the
leader's confirmation of reads do not depend on which configuration a master believes in.

## When to exclude

| The absent master | Delay | Why |
|---|---|---|
| Refuses connections, or answers without a log | 1 s | It must hear from both others to rejoin anyway, so the exclusion costs nothing |
| Is silent | 5 s | It may only be paused or cut off, and could then still stand in for the next master that fails |

Both remaining masters must see it as absent, so one broken link excludes nobody. A master of 0.1.0 never confirms an absence,
which keeps it from becoming the leader of a configuration that it would never extend again.

Three master processes on one busy machine, one killed for good, a second killed and restarted after a gap:

| Gap | Lost master was a follower | Lost master was the leader |
|---|---|---|
| 0 s | Waits | Waits |
| 1.5 s | Leader 4.0 s after the start | 3.9 s |
| 3 s | 5.1 s | 2.7 s |

## What went wrong first

| Wrong guess | How it showed | Remedy |
|---|---|---|
| The peer's log alone has to show the exclusion | Both restart, one from a copy older than the exclusion: the intact one never got bounds | The newer of the two logs decides |
| An old disk only lacks entries | It held {A, B} while the cluster had moved to {B, C}, and Ratis refused C its vote, for good | That disk is provably old, so its log is set aside and restored |
| An empty master can vote | Reading the source: Ratis ignores the vote of an empty log, so {A, B} could never replace a lost disk | The reply omits the last entry; the guard has made the stricter check |
| Two live peers are a quorum | Reading the guard: a recovering member would abstain beside an excluded one | It abstains only in a configuration of three |

`MembershipSoak` then passed 12 seeds of 32 random stops, partitions and restored disks each, with every acknowledged commit.

One case still needs an operator, who empties the old disk: an old copy with another exclusion, while a change is half committed.
