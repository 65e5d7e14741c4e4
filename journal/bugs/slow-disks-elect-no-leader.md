# Masters whose fsyncs took 200 ms elected no leader

Found by a model that tested disk faults. The fixes for [torn writes](torn-log-write.md) and [empty vote files](empty-vote-file.md) caused it.

## How it showed

After the leader was lost, the term rose once per second, and no leader was elected until the disks were fast again.

## Cause

Ratis waits at most 1.2 s for votes. Seven fsyncs ran in sequence within that time: `term` and two directories on each side, and the voter's `raft-meta`. Each new term repeated them.

## Fix

Both sides write the next term to `term` when a pre-vote is granted. A pre-vote that times out is repeated for the same term, so that work is never repeated. The directories
are no longer synced for a vote: a start that finds a lower term in `raft-meta` than in `term` takes the higher one, with a vote for no master. One fsync remains, as in 0.3.0.

### Argument

1. `term` is durable before each vote, vote request and accepted entry of its term, as before. So after a power loss a master starts in at least the highest term in which it has acted.
2. It may have forgotten its vote in that term. But its guard's bounds include its own term, also with `--trust-disk`, and it votes and stands only above them.
3. The recorded term can exceed the one that the master had reached. Raft lets any master raise its term. That costs one election, and only if none followed the granted pre-vote.
4. A damaged `term` is ignored beside an intact `raft-meta`. At worst that disk is an old one.

## What stayed open

A voter whose one fsync took over about 1.1 s still elected nobody, until a [later fix](slow-votes-miss-the-election.md).

## Tests

In `LogFaultTest`: `mastersWithSlowFsyncsElectALeader`, `outdatedVoteFileIsRestored` and `mastersRestartWithDamagedTermFiles`.
