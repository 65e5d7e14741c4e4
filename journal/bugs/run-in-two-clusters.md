# A run that was submitted to two clusters made their directories match

Found by the model that wrote [the cluster's identity](directory-of-another-cluster.md), by reading.

## How it showed

`resume --cluster` can store one run in two clusters. A directory of one of them without an id was then accepted by the other, and Raft merged the logs.

## Cause

Without an id, a common run was proof of a common cluster.

## Fix

It is no proof if the [histories of terms](restored-copy-beside-a-lagging-master.md) conflict. That needs a term or a committed index of which both masters have a record.
Snapshots of 0.3.0 and earlier hold only their last entry, and masters of those releases report nothing, so there the common run still decides.

## Test

`ClusterIdentityTest.runThatWasSubmittedToTwoClustersDoesNotMakeTheirDirectoriesMatch`.

## Cost

None.
