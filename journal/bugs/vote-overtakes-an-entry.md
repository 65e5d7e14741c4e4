# A follower acknowledged an entry and voted for a log without it

Found by a model that tested elections.

## How it showed

A follower received the leader's entry and a vote request at the same time. The leader committed the entry, and the candidate won without it. An acknowledged run was lost,
with three intact disks and no crash.

## Cause

Ratis 3.3.0 checks the leader's term under its lock, but appends the entries after it has released that lock. A vote in between sees the log without them.

## Fix

A follower checks the term again before it acknowledges entries, under the same lock.

### Argument

Ratis compares the logs and raises its term in one critical section. If that precedes the check, the request fails, like one whose reply is lost. If it follows the check, it sees the entries.
A candidate raises its term before it reads its own last entry, so the same holds for its vote for itself.

The highest term that the guard has admitted would not do. Ratis ignores the term of an excluded candidate, so a leader could then be refused without ever learning why.

## Test

`FollowerRequestTest.entryIsNotAcknowledgedAfterAVoteInALaterTerm`. It holds the request in its write, since no hook precedes the append.
