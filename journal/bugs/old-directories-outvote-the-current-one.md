# Two old directories outvoted the current one after an upgrade

Found by a model that tested the first version of [the cluster's identity](directory-of-another-cluster.md). No release had it.

## How it showed

C was excluded before the upgrade. A and B got an id, stored new runs and deleted the old ones. B was restored from an old backup, and C returned. The two elected a
leader without the new runs, and A said that its directory belonged to another cluster. With an empty B, A and C called each other foreign and nobody was elected.

## Cause

Having no pack in common counted as proof of another cluster. The argument assumed that two matching directories cannot both be out of date, but an
excluded master's is arbitrarily old without being a fault.

## Fix

A directory counts as lost only if both other masters have an id. Two that predate ids then never proceed without the third's log: in doubt, all wait and say why.

So that this case needs no operator, the masters also compare the run ids in their snapshots and logs, which include the last 50,000 deleted runs.

## Tests

`ClusterIdentityTest`: `twoOldDirectoriesDoNotOutvoteTheCurrentOneAfterTheirRunsAreDeleted` and `upgradeWaitsWhileOneDirectoryHasNoRunOfTheOthers`.

## Cost

A foreign directory at the very restart that upgrades all three masters makes them wait until it is moved away. A directory without an id is accepted if one run was
submitted to both clusters.
