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

## A test that failed on busy machines

`fullRestartWaitsForAllThreeAndStartsFromTheNewestLog` failed in two releases. On two cores beside four busy threads it failed in 2 of 5 runs of
its class, and its first half alone in 4 of 90. We expected missed heartbeats. There were two other causes.

**An exclusion on old evidence.** The periodic probes lag by up to 400 ms. A follower that had been down for over 1 s caught up, all
masters reported health, and only then did the leader exclude it. The test next stopped the other follower, which left no quorum. An operator's
rolling restart does the same. The leader now reports a change first, and then asks both peers again. The first half then passed 90 of 90.

**A leader that is elected during a change.** Ratis 3.3.0 starts a term with an entry that holds only the new side of a joint
configuration. It keeps the appender of the removed master, and every later readmission failed with "Found duplicated element".

That also breaks the safety argument above, whose first step says that the final entry follows a committed joint one. A, elected under
an uncommitted joint entry, has {A, B} in its log while B and C may still commit without it. In the other direction, A can commit
{A, B, C} with C alone, while B's intact log ends in {A, B}. Either loses a commit if one disk is then restored and C is absent. This was found by
reading, and not reproduced.

Each change now passes through a *provisional* {A, B}, marked by the members' priority, which proves nothing to a restarting master.
The real {A, B} and the readmission are each proposed only when the provisional one is committed, so both members hold it whatever
an election skips. The extra change also removes the leftover appender.

The first version of that failed `exclusionOnAnOldDiskHasNoEffectAfterAReadmission` in 4 of 5 busy runs, and one seed of the soak. An old copy
could now end in a change that lacks C on both sides, and Ratis refused C its vote. A starting master now sets its log aside whenever
it excludes a master whose own log is newer and has it as a member. That also covers the half-committed change that used to need an operator.

## Two live masters

Pause C for 7 s, continue it, and kill the leader A 0.3 s later. C had been excluded and not yet readmitted, so B and C were alive and
elected nobody until A returned.

**Once C is excluded, no safe design lets B and C take over.** Suppose that they do, and commit. Then C dies, B is restored from a copy made
during the exclusion, and A, which was only cut off, hears from B. In a second history C died at the start, A was cut off just as long,
and B restarted with its intact disk. A's state, B's disk and all messages are equal in both. The exclusion exists so that A and B
proceed in the second, and in the first that loses the commit. Leases do not help, since B's silence is equally long in both.
So each exclusion trades "the returning master can stand in" for "the other two can restart", and only its timing is free.

| Option | Effect |
|---|---|
| Readmit faster | The leader now looks every 20 ms, not 200. It still needs A, and does nothing if A dies during the pause |
| Wait longer for every silent master | After a power loss, a restart of one of the others blocks the cluster for that much longer |
| **Tell a paused process from a lost machine** | Chosen. The kernel of a paused process accepts TCP connections. Such a master keeps its vote for 5 minutes |

| Three processes on one busy machine | 0.2.0 | Now |
|---|---|---|
| Paused for 7 s, leader killed 0.3 s after it continues | No leader in 15 s | A leader after 1.7 s |
| Paused for 25 s | Not run | 1.6 s |
| Leader killed during the pause | Not run | 0.2 s after the follower continues |

The price is that a master which restarts during another's pause waits for it. A master that is cut off, or whose whole machine is
paused, is still excluded: after about 9 s now, with the second probe. The window remains for it until it is readmitted.

## A model's review

A model that did not write the provisional exclusion checked its argument, by reading, for an election at each entry of an exclusion and of a
readmission, with either disk old. It found no history that loses a commit. In each one the final {A, B} follows a provisional entry that both hold,
and so does the readmission. A log that is set aside for its obsolete members holds no commit that the newer log lacks. The argument relies on Ratis
treating a change of priorities as a change of configuration, and on its refusing a change while the last one is uncommitted.

## A readmission that never ends

The leader waited in `setMembers` without a limit once ([promise-check.md](promise-check.md)). A timeout around that wait was the first idea, and
was not built: Ratis cannot cancel a change, and restarting the leader's log during a provisional exclusion needs the very master that is missing.
The source of Ratis shows two causes instead. Each has a test in `MasterExclusionTest` that timed out after 60 s before its remedy.

| Cause | Effect | Remedy |
|---|---|---|
| We restarted the appender of a follower that had lost entries. Ratis restarts only the appenders of members, and drops any other | An idle leader readmitted the master without an appender, so it never caught up. A busy one waited | Reset the match index of the existing appender |
| Ratis checks its own timeout of 3.6 s only after a reply of the new member, or after 1.2 s without any commit | Under load, a master that died during its readmission left the exclusion provisional, so neither other one could restart | Each failed call to it triggers that check |

## Found by repeating the tests under load

Two copies of this module's tests ran on 8 cores beside 16 busy threads and the system tests.

| Finding | Remedy |
|---|---|
| `oneFullDiskStopsNothingEvenIfAnotherMasterRestarts` failed in 2 of 12 runs. A returning master had received its own exclusion when the leader stopped. Ratis shuts down if an election is due in that state. The master reported a storage failure instead of its full disk, and stayed down for 3 s | It reloads its log at once, and the status names a full disk in every state |
| `twoMastersRestartInTurnAndTogetherWithoutTheThird` failed in 1 of 27 runs. The only follower was down for just under 1.2 s. Its first probe confirmed a read, and Ratis then stepped down, since no append had succeeded yet | A probe that confirms a read counts as the follower's reply, and the read waits for a step-down that has begun |
| `singleMasterRefusesADamagedLogAndKeepsItsPacks` accepted a truncated log in 1 of about 100 runs. By reading: a single master could record its applied entry in the middle of its replay, which lowered it | It waits until it has applied its whole log. Not reproduced deterministically |
| `leaderThatCannotWriteGivesWayToAnother` failed in 1 of about 100 runs. A thread of a closing Ratis server ended on its closed log, and Awaitility rethrows the uncaught exception of any thread | The tests' waits no longer do that |
| Ratis repeats a failed snapshot without a delay: about 10 calls and 20 log lines per millisecond to a master that is down | A delay of 100 to 200 ms |
| A data directory that was copied without its empty `sm` directory failed every snapshot, so its log grew without a limit | The directory is created at the start |
| By reading: the check for obsolete members looked for a leader only in probes of the last 500 ms, and read the probes twice. A slow probe could still replace a log that was catching up | Both conditions use one list of replies |
