# A Slurm node whose elements hung before their first task took every array

Found by a model that tested a private Slurm cluster with a prolog that sleeps on one node.

## How it showed

The night had no search and exit status 5, while a healthy node idled. 0.8.0 has the fault too.

## Cause

Only an element with a claim could be a straggler, and only a failed one counted against its node. A running element without a claim counted as available until the round's time limit.

## Fix

`HungElements` treats the node of such an element like that of a straggler after 30 s, so a further array starts elsewhere. The node becomes a suspect for later rounds only when a later element passes the hung one.
Otherwise a site with a long prolog on every node would exclude its nodes one by one. Such a site gets up to two needless arrays in each round.

## Tests

`SlurmBackendTest.nodeOnWhichElementsHangBeforeAClaimIsAvoidedInThisJobAndTheNext` and `HungElementsTest`.
