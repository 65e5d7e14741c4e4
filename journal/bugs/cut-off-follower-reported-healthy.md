# A follower that was cut off from the leader was reported as healthy

Found by a model that tested replication under load.

## How it showed

With one link cut, the status was `healthy` while a follower was 436 entries behind.

## Cause

A master that had caught up once counted as current for good. The other follower still reached it, so it was not excluded.

## Fix

A master reports a peer that has failed its probes for 4 s. `LagMonitor` reports a log that lacks an entry which the leader had 2 s ago.
Comparing applied indexes in the client was rejected, since they always differ under load.

## Tests

`ReplicaHealthTest`: `followerThatTheLeaderCannotReachReportsIt` and `followersThatCannotReachEachOtherReportIt`.

## Cost

An overloaded cluster whose follower lags by over 2 s is `degraded`.
