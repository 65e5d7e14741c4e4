# In a rolling upgrade, a foreign directory without runs erased all runs

Found by a model that tested [the cluster's identity](directory-of-another-cluster.md).

## How it showed

A follower was upgraded on the directory of a trial cluster of 0.3.0 that had no runs and a higher term. It was admitted, and elected at the leader's restart.

## Cause

Two masters without packs match. A master of 0.3.0 does not say whether it has packs, and was taken to have none.

## Fix

It is now taken to have some. A log without packs that matches no master is moved to `raft-damaged-*` and restored from the others, as it already was beside
upgraded masters. Accepting a log that is older than the leader's was rejected: Raft would take its entries for the leader's wherever term and index agree.

## Test

`ClusterIdentityTest.logWithoutPacksIsReplacedBesideMastersOfAnEarlierRelease`.

## Cost

In the rolling upgrade of a cluster without runs, the first upgraded master replaces its own log.
