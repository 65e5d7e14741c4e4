# A leader whose reads hung kept leading

Found by a model that tested the store.

## How it showed

Reads of the leader's segments hung. `fetch` failed beside two intact masters, and the cluster was `healthy`.

## Cause

Only writes had a timeout.

## Fix

`ReadWatchdog` reports a call's read of one pack that takes over 5 s. One of three masters then gives up its leadership.

## Tests

`BlockedLeaderTest.leaderWhoseReadHangsGivesWay`.

## Cost

A disk that needs over 5 s for one read causes an election.
