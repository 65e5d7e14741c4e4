# A slow follower acknowledged entries that it had not stored

Found by a model that read the source of Ratis 3.3.0. It was reproduced by sending requests to one master, and not on a whole cluster.

## How it showed

A follower waited for the `fsync` of one leader's entry. The next leader sent three entries that start at the same index. The follower acknowledged all three, and stored none.
A leader counts such a reply for a commit.

## Cause

Ratis takes a request for a repetition if an unfinished one starts at the same index. It compares neither the terms nor the lengths.

## Fix

`RaftNode` passes the requests of leaders to Ratis one at a time, so none is unfinished when the next begins.

### Argument

A request that waits is a delayed message, which Raft tolerates. Ratis already wrote the requests in sequence, and a leader sends a follower one at a time, so only a repetition
or the request of a new leader ever waits. The lock is fair, since an earlier request that overtook a later one would make Ratis forget a configuration in the later one. Votes and probes do not take the lock.

## Test

`FollowerRequestTest.entriesThatArriveDuringASlowWriteAreStoredBeforeTheyAreAcknowledged`.

## Cost

A follower whose write is stalled follows a new leader only once that write has ended.
